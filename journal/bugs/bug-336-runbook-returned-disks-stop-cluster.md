# Bug 336: the runbook for lost blobs stopped writes

**Found by** the model tester `admin` at 253fbd9.

**Symptom.** After 5 of 7 disks were replaced and declared lost, putting back 3 or more together left them at `disk_old`, and writes got 503.

**Cause.** The runbook said to put back any disk. A returned disk lacks the writes of its replacement, so it is old, and over `f` old shards cannot sync.

**Fix.** The runbook returns at most `f` shards at a time, keeps the replacements, and ends an outage with `declare-lost`. The code is unchanged: docs/promises.md requires 503 with over `f` shards on old disks, because syncing from the rest could lose a saved blob or undo a deletion.

**Test.** `TestRunbookRecoversLostBlobsFromReturnedDisks` follows both paths. It also passes on the earlier code, since only the procedure changed.

**Cost.** None.
