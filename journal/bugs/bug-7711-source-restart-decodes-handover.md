# Bug 7711: a source's restart makes the new owner decode the rest of a handover

- **Found by** a tester, at d74b435e, with the script `lean-source-restart-decodes-handover`.
- **Symptom.** A source restarts in 0.2 s during a handover. Nearly all its pairs are then decoded: 5.2 network bytes per byte, and 92 s instead of 16 s.
- **Cause.** `removeFailedPairs` gives a pair to the repair queue at its first failed call. A refused connection fails the whole queue at once, and nothing returns it to the source.
- **Fix.** A call to an unavailable source is repeated until the source has [stalled](../design/stalled-sources.md). A source that returns later regains the repairs that have not started. The script completes in 17 s, at 1.0.
- **Test.** `TestHandoverIsCopiedFromASourceThatRestarts`, `TestSourceRegainsQueuedRepairsAfterALongOutage`.
- **Cost.** If a source dies during its handover, the rebuild starts 20 s later. That of a node that was already down starts at once, as before.
