# Bug 8752: after one outage, a stream of maintenance calls stopped epochs again

- **Found by** a tester, at cd7b8523, with `verify-ops-maintenance-stream-after-pause`.
- **Symptom.** All nodes paused once for 7 s during 10 calls of `nodes maintenance` a second. `rotate` then failed and blamed the nodes for as long as the stream lasted. The status was `healthy`.
- **Cause.** With the fix of bug 8641, each call waited up to 3 s from its own arrival. Once calls timed out, they committed at the rate of their arrival, and so prevented the replication for which the next ones waited.
- **Fix.** The 3 s count from the previous commit. Calls that time out thus commit together, and the next replication has 3 s again.
- **Test.** `TestEpochsResumeDuringAStreamOfMaintenanceCallsAfterAnOutage`.
- **Cost.** None. No call waits longer than before.
