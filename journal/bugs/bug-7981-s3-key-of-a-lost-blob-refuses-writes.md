# Bug 7981: Every write of an S3 key whose blob was lost got 503

- **Found by:** A tester of [bug 7555](bug-7555-signed-url-outlives-s3-deletion.md), whose fix caused it, with `test-leaks-s3-lost-object`.
- **Symptom:** An object's pairs are damaged on every node. Its deletion, its replacement and their repetitions got 503 after 45 s. By the code, that lasted until a purge or the end of the retention.
- **Cause:** A write waits for the moves of its key, and no retained reference to a lost blob gets a certificate.
- **Fix:** The gateway answers a service token's add with `content_lost` if a quorum of shards has neither a pair nor a source. The move then deletes the old reference all the same.
  Those shards have merged the uncertified record, and its garbage row deletes it later.
- **Rejected:** Leaving that move to the collector, as for a blocked blob, since a cache can still serve a lost blob to a signed token.
- **Test:** `TestS3DeletesAnObjectWhoseBlobIsLost`. In the script, the first deletion and replacement now succeed after 10 s, and later ones at once.
- **Cost:** A new error code, which only a service token gets. The 503 remains while a gateway of d74b435e answers, or while too many shards are down to show the loss.
