# Bug 6102: a damaged cached part fails the completion

- **Found by** changing, truncating and swapping cached files. The completion got 503 "The cluster is unavailable", although the cluster had every part. No wrong byte was stored.
- **Cause.** The completion relied on a retry by its client.
- **Fix.** It closes the cached files and downloads all parts.
- **Test.** `TestS3PartCacheChangesNoOutcome/truncated_file`.
