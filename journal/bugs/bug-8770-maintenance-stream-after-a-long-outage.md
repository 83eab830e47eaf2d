# Bug 8770: after a long outage, a stream of maintenance calls still stopped epochs

- **Found by** a tester of bug 8752, at b6ae3311, with `verify-last-maintenance-stream-after-long-pause`.
- **Symptom.** All nodes pause for 120 s during 15 calls of `nodes maintenance` a second, and each fsync of the controller takes 12 ms longer. Afterwards `rotate` fails and blames the nodes. It passes after a pause of 7 s, or without that delay
- **Cause.** Each commit set its own deadline, 3 s later. A batch commits serially, so the deadlines spread until no gap was left for a replication
- **Fix.** The deadlines are multiples of 3 s
- **Cost.** A call can wait less than 3 s for the replication of its predecessor
- **Test.** `TestEpochsResumeDuringAStreamOfMaintenanceCallsAfterALongOutage`.
