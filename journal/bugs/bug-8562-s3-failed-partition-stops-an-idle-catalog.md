# Bug 8562: One partition without a quorum stops all writes of an idle S3 catalog (open)

- **Found by:** A tester of [bug 8370](bug-8370-s3-snapshot-outlasts-its-marker.md), whose fix caused it, with `check-s3late-idle-catalog-beside-failed-partition`.
- **Symptom:** Three catalogs had been idle for a retention, and started beside a failed partition. They refused all 24 private uploads, while three others accepted 15 of 24. Reads succeeded, and so did writes once the nodes were back.
- **Cause:** Such a catalog lists the cluster before it acknowledges a write, and a listing needs every partition.
- **Why it is open:** The grant that shows the catalog to be outdated may be in the failed partition. A check of only the blobs that a write affects was not tried.
- **Test:** `TestIdleCatalogAcceptsWritesWhileListingsFail`, an expected failure with a fake gateway.
