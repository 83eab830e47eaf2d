# Bug 120: An abandoned S3 write undid a later one

- **Found by:** The model tester `s3`, with `s3-cancelled-put-overwrites`.
- **Symptom:** A cancelled PutObject of 60 MiB replaced a later object, and revived a deleted one.
- **Cause:** Writes were ordered by their commits, and nothing checked that the client was still waiting.
- **Fix:** A write reserves its key, confirms its client (`internal/presence`), and commits. Any later change of the key marks the
  reservation, and the commit then confirms the client again under the key's lock. A part is confirmed under the lock if it replaces other
  content. A completion asks the requests that wait for it, after the status line through the acknowledgement of a space. Deletions, aborts
  and bucket changes are confirmed too.
- **Test:** `TestS3AbandonedWriteDoesNotUndoALaterOne`, `TestWriteConfirmsItsCallerAgainOnlyAfterAnotherChangeOfItsKey`,
  `TestS3ConfirmsItsClientsOverHTTPS`. Since the second fix, a write needs the confirmation only before a conditional one, which two subtests cover.
- **Cost and limits:** One round trip to the client per write, not timed. A second confirmation holds the key's lock, on SQLite that of all
  writes, for up to 5 s. A completion for which nobody waits is discarded, so its retry joins the parts again.
  Aborts and bucket changes have no reservation, so a pause between their confirmation and their
  commit is not covered.
- **Behind a proxy:** A proxy that keeps its connection open hides the client's close. The model tester `residual` lost acknowledged objects behind HAProxy
  without `option abortonclose` (`residual-s3-cancelled-put-behind-haproxy`), and behind nginx when the client's close was lost
  (`residual-s3-abandoned-write-behind-nginx`).
- **Second fix:** Each write and deletion has a sequence: its arrival time, or one more than that of the key's latest unconditional write or deletion if that
  is higher. The table `overwrites` keeps the latter for an hour. A write that finds a higher one at its commit succeeds without effect, or fails if it is
  conditional. It overlapped that write, so this is linearizable with any clocks. A completion takes the highest sequence of its requests.
  Behind HAProxy 2.6 with its defaults, 59 of 72 cancelled uploads of 1 KB to 30 MiB undid the next request before, and 4 after. Those four were cancelled
  without any delay after their last byte, on an overloaded machine. 400 concurrent writes and deletions of one key all succeeded.
- **Test:** `test/e2e/s3_write_order_test.go`, `internal/s3/catalog/write_order_test.go`, `TestS3DeletionOfManyObjectsKeepsLaterOverwrites`.
- **Follow-up:** The model tester `lease` found three defects in that fix. An overwrite during a request's key check, or while DeleteObjects read its keys, raised
  that request's sequence: the highest sequence at its arrival now limits that (`TestOverwriteBetweenArrivalAndGetWriteOrderMakesAWriteObsolete`). The deletion
  of a key of 3,000 bytes got 503 on PostgreSQL (`TestDeletionOfAnOverlongKeySucceeds`). The log did not mark a skipped write. See also bug 3030.
  It also found a skipped copy that reported a source written after the overwrite. A copy of a recent source now gets 503 if it is obsolete when it reads that
  source (`TestS3CopyIsNotSkippedForAWriteThatPrecedesItsSource`).
- **Cost:** Three queries and one row per write, not timed. The deletion of an absent key now writes to the catalog. Of two concurrent writes, the one that
  arrived last remains, not the one that finished last. A conditional write can get 409 `ConditionalRequestConflict`. 253fbd9 ignores the table, so its writes are not ordered.
- **Open:** Behind such a proxy, an abandoned request can still undo a later one in these cases:
  - The later one is conditional, a copy onto its own key or a change of ACL (`TestS3WriteAbandonedBehindAProxyDoesNotUndoALaterConditionalOne`, expected to
    fail). It has seen the key without the earlier write, which therefore must follow it or fail. Failing would also hit every live write in that position, and a
    slow upload would never succeed beside frequent conditional writes.
  - The abandoned one is a change of ACL or a part. Those have no sequence.
  - The abandoned one arrives second, because it waited in the proxy or in the socket of a paused instance, or for its first query of the catalog, or by the instances' clocks. It then also wins
    if it commits first. Only `X-Amz-Date` has the client's order, with a resolution of 1 s, and not in presigned URLs.
- **Rejected:** Skipping every write whose key has changed since its arrival would skip the later write whenever the abandoned one commits first.
- **End:** Every write of a key or part now has a sequence and a date, and one that is overtaken never commits. What neither can order is in `docs/limits.md`. See [the redesign](../design/s3-grants.md). Tests: `TestS3WriteAbandonedBehindAProxyDoesNotUndoALaterDependentOne`, `TestS3WriteThatArrivesAfterALaterOneOfItsAccessKeyIsRefused`.
