# Bug 184: declaring only removed nodes lost applied a backup

- **Found by** the model tester `witness`, with `witness-partial-declaration-loses-blobs`.
- **Symptom.** The real owners ran on empty mounts and were never declared. Their disks then counted as old, and 16 of 16 saved blobs got 503.
- **Cause.** The backup's witnesses counted as intact once they were declared lost, and so formed a quorum.
- **Fix.** Only running, intact witnesses confirm a committee. Without that, the declaration must name every node on an empty or old disk, and for a restored or collected committee every absent member.
- **Test.** `TestDeclaringOnlyTheWitnessesLostDoesNotApplyABackup` fails without the fix and passes with it. The script passes.
- **Cost.** Such a declaration must also name standby nodes that are down, as the manual says.
