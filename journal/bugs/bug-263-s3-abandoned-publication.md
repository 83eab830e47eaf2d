# Bug 263: An abandoned publication made a withdrawn blob public

- **Found by:** The model tester `catalog`, with `catalog-abandoned-publication-exposes`.
- **Symptom:** A paused instance resumed, and the ID was readable until the collector ran, and longer from caches.
- **Cause:** The reference was published before the caller was confirmed.
- **Fix:** A public write also confirms its caller between its reservation and the publication.
- **Test:** The case `publication before its reservation` of `TestS3AbandonedWriteDoesNotUndoALaterOne`.
- **Cost and limits:** One more TCP round trip per public write. One that has spent four confirmations on keep-alive bytes (bug 351), and also races
  another write of its key, gets 503. An instance that pauses between the confirmation and the publication can still publish until the collector has
  deleted its reservation. That has the cause of the open part of bug 226.
