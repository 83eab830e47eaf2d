# Bug 3016: restoring an old backup stopped reads during an outage

- **Found by** the model tester `restore`, with `restore-old-backup-stops-outage-reads`.
- **Symptom.** With 4 of 7 nodes on intact disks, a gateway on an empty directory answered every read with 503.
- **Cause.** Since the fix of bug 140, a leader withheld its state from gateways from a restore until its recovery, which needs `2f + 1` shards.
- **Fix.** It sends the state once over a third of the witnesses are intact. They intersect every quorum that has stored a later epoch.
- **Test.** `TestGatewayGetsTheStateOfIntactWitnessesAfterARestore` fails without the fix and passes with it. The script passes.
- **Cost.** None known.
