# Bug 8621: An unreadable partition stops all writes of an idle S3 catalog (open)

- **Found by:** A developer, as the remainder of [bug 8562](bug-8562-s3-failed-partition-stops-an-idle-catalog.md).
- **Symptom:** A catalog has been idle for a retention, and at most `f` shards of one partition answer. Its writes get 503 until more do.
  A gateway of d74b435e ignores `quorum=false`, and needs `2f + 1` shards. The upgrade replaces gateways before S3.
- **Cause:** The catalog lists the cluster before it acknowledges a write.
- **Why it is open:** The only record of the grant that shows the catalog to be outdated may be in that partition, and `f` shards may all lie. A check of the blobs that a write affects cannot find it either, since a snapshot does not know the blob of an upload that it lacks.
- **Test:** `TestIdleCatalogAcceptsWritesWhileListingsFail`, an expected failure with a fake gateway.
