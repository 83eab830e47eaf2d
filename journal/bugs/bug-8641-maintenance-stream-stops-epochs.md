# Bug 8641 (fixed): a stream of maintenance calls stopped all epochs

- **Found by** a tester, at 8ba071f7, with `final-operator-maintenance-stream-stops-epochs`.
- **Symptom.** With 10 calls of `nodes maintenance` a second, and a round trip of 150 ms to the nodes, `rotate` and `revoke` failed and blamed the nodes. The status was `healthy`.
- **Cause.** As in bug 7702, each call replaced the checkpoint before a quorum had stored it. `schedule pause --duration` takes the same path.
- **Fix.** The calls that follow such a commit wait until `advanceEpoch` has examined a replicated snapshot that includes it, and then proceed together. In the script, the commands take 2.1 and 0.9 s.
- **Test.** `TestEpochsStartDuringAStreamOfMaintenanceCalls`.
- **Cost.** A call directly after another waits for one replication, or for 3 s without a quorum of nodes. A stream can still stop epochs if each replication takes longer than that.
