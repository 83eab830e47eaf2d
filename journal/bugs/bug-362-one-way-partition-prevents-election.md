# Bug 362: a controller without outgoing connections prevented an election

**Found by** the model tester `election`, with `election-one-way-partition-prevents-election`. A regression of the fix of bug 308.

**Symptom.** One of three controllers accepted connections but could open none. After a restart, the other two had no leader.

**Cause.** That controller reached no majority, so it kept its log, and the others waited without a timeout for it to convert the log.

**Fix and cost.** Those of [bug 361](bug-361-hung-disk-prevents-election.md).

**Test.** `TestMajorityElectsALeaderBesideAStalledMember` fails without the fix and passes with it, as does the script.
