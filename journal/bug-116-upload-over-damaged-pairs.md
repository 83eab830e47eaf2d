# Bug 116: an upload over damaged pairs was discarded

- **Found by** the model tester `write`, with `write-upload-over-damaged-pairs`: 201, and then 503 for every read.
- **Cause:** an upload above 1 MiB skipped its transfer if the indexes listed the pairs.
- **Fix:** a held pair counts only after its node has read it past the page cache (`MethodVerifyPairs`, 16 MiB per call). The others are sent.
  A node of an earlier release refuses the method, and gets the pairs.
- **Test:** `TestUploadReplacesDamagedPairs`.
- **Cost:** a repeated upload reads the blob's pairs from the disks. Not measured.
- **Failed attempt:** sending a missing pair at once encoded the blob again for each of 50 concurrent uploads with one straggler. It now waits 200 ms.

## Deduplication

- **Found by** the model tester `residual`, with `residual-put-certifies-damaged-blob`: `gimbal put` of two files exited with 0, and both blobs got 503.
- **Cause:** the client skips its upload after a successful `POST /references`.
- **Fix:** it sends `X-Verify-Slivers`, and each owner then verifies its pairs before it gets the commit. After the 503, the client uploads.
- **Tests:** `TestVerifiedAdditionCertifiesOnlyAReadableBlob`, `TestDeduplicationRequestsVerification`.
- **Rejected:** verifying for every addition would make each S3 copy and ACL change read the whole blob. Earlier gateways would refuse a query parameter.
- **Cost:** the nodes read the pairs, twice if that takes over 1 s. Not measured. A damaged blob is uploaded only after the addition has stalled for 10 s.

## Deduplication during a handover

- **Found by** the model tester `denial`, with `denial-put-certifies-damaged-blob-in-handover`.
- **Cause:** a new owner without its pair acknowledged through its source, which answered from its index.
- **Fix:** the gateway has the sources verify too. An owner that lacks a pair gets the commit only after that.
- **Tests:** `TestVerifiedAdditionDuringAHandoverCertifiesOnlyAReadableBlob`, and for availability `TestVerifiedAdditionDoesNotWaitForTheSourcesOfCopiedPairs`.
- **Cost:** the sources read their pairs. A silent one delays all shards of an owner that still needs it. If that prevents a quorum, the client uploads.

## Other writes without content

- **Cause:** `extend`, `certificate`, `publish` and a plain `POST /references` relied on the index.
- **Fix:** after the lookup that authorizes the write, the owners and sources verify their pairs, until `2f + 1` shards have finished or 2 s have passed. The write then starts again.
  A node has dropped each damaged pair by then, so it acknowledges only after a repair. No reservation or lock is held meanwhile, and a request that names a reservation skips the step.
- **Tests:** `TestWriteWithoutVerificationCertifiesOnlyAReadableBlob`, and for availability `TestWriteWithoutContentRepairsDamagedPairs` and `TestSlowVerificationFailsNoWriteOfAnIntactBlob`.
  On real processes, with three of four shards overwritten, all four requests got 503.
  `requireDelayedAdditionRevivesNothing` now times its deletion from the first blocked message, since the addition reaches its lock two round trips later.
- **Cost:** the nodes read the blob's pairs. With 16 nodes on one busy machine, the median of 7 certificate requests was 16 ms for 200 KB, 61 ms for 10 MiB and 912 ms for 200 MiB.
  An extension without verification took 17 to 29 ms.
- **A defect of the first version,** found by reading: the S3 front end queries references with certificate requests, before each deletion and in reads after a restore. Each would have waited for the disks.
  It now sends `X-Verify-Slivers: false` with those, and with its `publish`, which follows an upload or a verified addition (`TestOnlyAdditionsWaitForAVerification`, `TestCertificateRequestCanSkipTheVerification`).

## Open: writes that skip the verification

`TestWriteThatSkipsTheVerificationCertifiesOnlyAReadableBlob` is the expected failure. In each case the damage is beyond the fault model, the request has no content to restore it from, and verifying would risk intact blobs.

| Case | Why it is not verified |
|---|---|
| An extension or addition whose basis has an expiry, or any write in the last minute of its basis | At 200 MiB it would take 50 times as long, so a job that renews many blobs could miss their expiry. A refusal would also let the intact pairs expire, which a returning disk may need. |
| The verification takes over 2 s | Reading has no upper bound in time, and released clients abandon a silent request after 20 s (bug 4008). An intact blob would get no certificate, against D3. |
| A node runs an earlier release, or its call fails | It cannot be told from a node with intact pairs. Refusing would stop these writes during every upgrade. |
