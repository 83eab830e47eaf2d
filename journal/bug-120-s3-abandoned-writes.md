# Bug 120: An abandoned S3 write undid a later one (partly open)

- **Found by:** The model tester `s3`, with `s3-cancelled-put-overwrites`.
- **Symptom:** A cancelled PutObject of 60 MiB replaced a later object, and revived a deleted one.
- **Cause:** Writes were ordered by their commits, and nothing checked that the client was still waiting.
- **Fix:** A write reserves its key, confirms its client (`internal/presence`), and commits. Any later change of the key marks the
  reservation, and the commit then confirms the client again under the key's lock. A part is confirmed under the lock if it replaces other
  content. A completion asks the requests that wait for it, after the status line through the acknowledgement of a space. Deletions, aborts
  and bucket changes are confirmed too.
- **Test:** `TestS3AbandonedWriteDoesNotUndoALaterOne`, `TestWriteConfirmsItsCallerAgainOnlyAfterAnotherChangeOfItsKey`,
  `TestS3ConfirmsItsClientsOverHTTPS`.
- **Cost and limits:** One round trip to the client per write, not timed. A second confirmation holds the key's lock, on SQLite that of all
  writes, for up to 5 s. A completion for which nobody waits is discarded, so its retry joins the parts again. A proxy that keeps its
  connection open hides the client's close. Aborts and bucket changes have no reservation, so a pause between their confirmation and their
  commit is not covered.
- **Open:** Behind such a proxy, the write confirms only the proxy. The model tester `residual` lost acknowledged objects behind HAProxy without
  `option abortonclose` (`residual-s3-cancelled-put-behind-haproxy`), and behind nginx when the client's close was lost
  (`residual-s3-abandoned-write-behind-nginx`). `TestS3WriteAbandonedBehindAProxyDoesNotUndoALaterOne` is expected to fail.
- **Not tried, for lack of time:** Ordering the writes of a key by their arrival would cover the first case, but not a request that waits in the socket
  of a paused instance. Ordering them by `X-Amz-Date` has a resolution of 1 s, and would refuse presigned URLs and clients with skewed clocks. Both need
  tombstones for deleted keys.
  Another untried option needs no clock: a later unconditional write or deletion already marks the reservation. The marked write could be acknowledged without
  effect, as if it had been replaced at once. That is linearizable only if both are unconditional.
