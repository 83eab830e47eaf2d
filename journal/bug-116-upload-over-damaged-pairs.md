# Bug 116: an upload over damaged pairs was discarded

- **Found by** the model tester `write`, with `write-upload-over-damaged-pairs`: 201, and then 503 for every read.
- **Cause:** an upload above 1 MiB skipped its transfer if the indexes listed the pairs.
- **Fix:** a held pair counts only after its node has read it past the page cache (`MethodVerifyPairs`, 16 MiB per call). The others are sent.
  A node of an earlier release refuses the method, and gets the pairs.
- **Test:** `TestUploadReplacesDamagedPairs`.
- **Cost:** a repeated upload reads the blob's pairs from the disks. Not measured.
- **Failed attempt:** sending a missing pair at once encoded the blob again for each of 50 concurrent uploads with one straggler. It now waits 200 ms.
- **Not covered:** `extend`, `certificate` and a plain `POST /references` have no content to restore the pairs from, and still rely on the index.

## Deduplication

- **Found by** the model tester `residual`, with `residual-put-certifies-damaged-blob`: `gimbal put` of two files exited with 0, and both blobs got 503.
- **Cause:** the client skips its upload after a successful `POST /references`.
- **Fix:** it sends `X-Verify-Slivers`, and each owner then verifies its pairs before it gets the commit. After the 503, the client uploads.
- **Tests:** `TestVerifiedAdditionCertifiesOnlyAReadableBlob`, `TestDeduplicationRequestsVerification`.
- **Rejected:** verifying for every addition would make each S3 copy and ACL change read the whole blob. Earlier gateways would refuse a query parameter.
- **Cost:** the nodes read the pairs, twice if that takes over 1 s. Not measured. A damaged blob is uploaded only after the addition has stalled for 10 s.
- **Not covered:** a gateway or node of an earlier release, a node whose verification call fails, and a source during a handover still rely on the index.
