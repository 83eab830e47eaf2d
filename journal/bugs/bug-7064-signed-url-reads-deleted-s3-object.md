# Bug 7064: A signed URL read a deleted S3 object

- **Found by:** A tester, at d74b435e, with `use-signed-url-reads-deleted-object`.
- **Symptom:** A buyer's URL from `gimbal sign` still got 200 after the object and its bucket were deleted, for the 48 hours of the retention.
- **Cause:** The content was retained under the object's own reference, through which a token that names the blob may read.
- **Fix:** The collector moves the content to a reference below `s3/retained/`, which the nodes exclude for signed tokens, and deletes the old one. The new name is garbage before it
  is added, and the add is conditional, so it outlives no purge. A restore gives the object a new retention reference, also during a move: a first version left an orphan then. The migration queues existing garbage.
  Another owner for retained content was rejected: its owner could no longer read it by ID.
- **Test:** `TestS3SignedURLDoesNotReadRetainedContent`, `TestRestoreRevivesAnObjectFromItsRetainedReference`. `TestCatalogFollowsTheModel` now runs the moves.
- **Cost and limit:** A deletion or replacement causes two more writes to the cluster, one more tombstone and three more transactions, in the background; not timed. The URL works until
  that move, which `gimbal_s3_unused_references` counts. Orphans, and what an instance of d74b435e deletes during the upgrade, were not moved. Bugs 7555, 7556 and 7980 have since changed that.
