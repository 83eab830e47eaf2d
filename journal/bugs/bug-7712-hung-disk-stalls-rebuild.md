# Bug 7712: the rebuild of a node with a hung disk waits for that node

- **Found by** a tester, at d74b435e, with the script `lean-hung-disk-stalls-rebuild`.
- **Symptom.** A node's disk hangs while its process runs. 120 s after its eviction, the new owner has 9 of 200 pairs. With the process killed, it has all within 1 s.
- **Cause.** `getSources` ignores that the source is down. The process sends keepalives, so each call waits for its own timeout. The source is bypassed only after a sixteenth of the deadline.
- **Fix.** A source that has [stalled](../design/stalled-sources.md) loses all its unrequested pairs: after 5 s if it is down, and otherwise after 20 s.
- **Test.** `TestRebuildDoesNotWaitForAnEvictedNodeWhoseDiskHangs`, `TestSourceThatSendsHeartbeatsButNoDataIsBypassed`. Calls that never end stand for the hung disk.
