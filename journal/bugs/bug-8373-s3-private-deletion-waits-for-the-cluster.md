# Bug 8373: A private S3 deletion is slow, and fails while the cluster refuses writes (open)

- **Found by:** A tester of [bug 7555](bug-7555-signed-url-outlives-s3-deletion.md), whose fix caused it, with `test-leaks-s3-throughput`.
- **Symptom:** On busy cores, private deletions fell from 249 to 400 a second to 53 to 96, and a DeleteObjects of 1,000 keys took 10 to 17 s instead of 2 to 3. Both get 503 while the cluster refuses writes, although they hold by key.
- **Cause:** A deletion waits for two writes to the cluster, which end its signed URLs. It does so even if the cluster has no issuer.
- **Tried:** Fewer transactions of the catalog, and more concurrent moves. [Each gained under 10%](../design/s3-deletion-cost.md#measured-prototypes), and neither was kept. With an issuer, no deletion can succeed in an outage without the leak of 7555.
- **Test:** `TestS3DeletesAPrivateObjectWhileTheClusterRefusesWrites`, an expected failure on a cluster without an issuer.
