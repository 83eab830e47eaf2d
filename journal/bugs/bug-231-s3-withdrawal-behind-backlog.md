# Bug 231: A withdrawal waited behind its owner's deletions

- **Found by:** The model tester `s3`, with `s3-withdrawal-behind-backlog`.
- **Symptom:** After 35,000 deletions, a withdrawn object stayed public by ID for 35 to 46 s.
- **Cause:** Each owner had one queue, in the order of the due times.
- **Fix:** The table `public_deletions` puts withdrawals first, then the deletions of public objects. Unfinished public writes precede both.
- **Test:** `TestWithdrawalsAndPublicDeletionsPrecedeThePrivateBacklog`.
- **Cost and limits:** One more row per public deletion. Deletions of public objects still wait for each other.

## Remainder

Open. The model tester `residual` measured 30 and 51 s behind 21,710 and 10,840 public deletions on a loaded machine, with `residual-s3-public-deletion-backlog`.
One request deletes 1,000 keys, but each reference needs its own request to a gateway.

- **Second fix:** A quarter of each batch now takes the latest due public deletions, so one that follows a backlog waits only for the running batch
  (`TestLatestPublicDeletionDoesNotWaitForTheBacklog`). The oldest get three quarters of the rate.
- **Open:** The backlog itself still outlasts the delay (`TestS3PublicDeletionsDoNotWaitForEachOther`, expected to fail). The cluster's write rate bounds it.
  Refusing deletions beyond that rate was not built: their objects would stay public by key too.
- **End:** A deletion writes its tombstone before it is acknowledged, so there is no queue to wait in. See [the redesign](../design/s3-grants.md). Tests: `TestS3PublicDeletionsDoNotWaitForEachOther`.
