# Bug 336 (open)

Putting back the replaced disks of over `f` shards together stops writes. Return at most `f` at a time.

**Found by** the model tester `admin` at 253fbd9. The cause is from reading the code.

- Promises: O34 ("returning a disk recovers a lost blob"); docs/runbooks.md, GimbalBlobsLost step 2 ("put back any disk that was replaced, even an old copy. Repair resumes unaided").
- Trigger: 5 of 7 disks were replaced and declared lost, so 8 blobs are lost and writes work. The operator puts back f + 1 or more disks together.
- Got: with 3 disks, they keep `disk_old` and PUT gets 503 for the 60 s observed (the lost blobs become readable). With all 5 (one exploratory run), the blobs also stay at 503, while `lost_blob_count` falls to 0, which would clear the alert. A blob saved after the replacement was left on 2 shards.
- Repeats: 2 of 2. Control (2 disks): blobs and writes recover.
- Cause: the replacement advanced the counters, so `loadCounters` (internal/store/counters.go) clears the markers of each returned disk. `isComplete` (internal/reconcile/antientropy/round.go) needs 2f + 1 markers or a new `declare-lost`. docs/operations.md states that limit, but advises "their real disks", which these are. The runbook does not mention it, although losing a blob takes more than f disks.
- Suggested fix: in the runbook, return at most f shards at a time, gated by `ok-to-stop`, and keep the replacement disks. Say that `declare-lost` ends the outage.
