# Bug 306: an upload that progressed failed as stalled

- **Found by** the model testers `store` and `scale`, with `store-slow-group-counts-as-stall`, `scale-metadata-transfer-counts-as-stall` and `scale-final-fsync-times-out-upload`.
- **Cause:** only a completed call was progress. A call took over 10 s on a slow link, with the metadata of a large blob, or when its fsync wrote a whole pair.
- **Fix:** bytes that a node's connection sends of the request, or of those ahead of it, are progress. A node syncs an upload every 32 MiB, and sooner once its
  open uploads have 128 MiB unsynced.
- **Test:** `TestBytesOnASlowLinkAreProgress`, `TestLargeUploadIsSyncedBeforeItsLastGroup`.
- **Cost:** more fsyncs during large uploads. Not measured.
