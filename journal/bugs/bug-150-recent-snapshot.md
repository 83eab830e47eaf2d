# Bug 150: a snapshot of the last 5 s passed for current

- **Found by** a model, by reasoning; it was a documented limit. Another model reproduced it on real processes.
- **Symptom.** Three of four nodes had their data directories copied, acknowledged five uploads, were killed and got the copies back. The blobs got 404, `health` was `healthy` and `lost_blob_count` 0.
  With 7 s before the kill, they got 503 and were reported.
- **Cause.** The counters that reveal an old store advanced only every 5 s.
- **Fix.** They advance, and are copied beside the identity, before every acknowledgement of a commit, reservation or release. Concurrent acknowledgements share a step.
- **Test.** `TestSnapshotThatLacksOnlyTheLastAcknowledgementIsOld`. The same run now gives 503, `disk_old` and five reported losses.
- **Cost.** Each batch of acknowledgements replaces a file in the identity directory, with two more fsyncs. Four clients stored blobs of 200 KB on four nodes at 170, 157 and 187 a second before,
  and 159, 177 and 175 after, alternately on a busy machine with one disk. A slow identity disk was not measured. More than `f` such rollbacks now stop writes until they are declared lost, like older ones.
- **Tried first.** A step in every `Sync`, which includes those of pairs: 77 and 72 uploads a second against 100 and 116. A first pair of runs, 41 against 26, was dominated by other load.
- **What no fix can cover.** If the identity is rolled back too, only the controllers remember, and writes must work while they are down.
