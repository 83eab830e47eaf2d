# Bug 137: `at-risk` counted the shards of old disks

**Found by** the model tester `admin` at 253fbd9.

**Symptom.** With 5 of 7 nodes on snapshots, 8 of 8 blobs got 503. `at-risk` listed none and exited 0.

**Cause.** An old store refuses reads but lists its pairs, and the survey counted them.

**Fix.** `HoldingsPage.IsStoreOld` marks such a listing. Its shards are counted apart, so the blob is `unreadable (3 more on old disks)`, and the runbook does not delete it.

**Test.** `TestAtRiskListsBlobsThatOnlyOldDisksHold` fails without the fix and passes with it.

**Cost.** One optional field. A node of an earlier release does not send it, so its old disk still counts.
