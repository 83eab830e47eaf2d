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

## Remainder: writes without verification

`extend`, `certificate`, `publish` and a plain `POST /references` rely on the index, so they can certify a blob whose damage on more than `f` shards nothing has noticed.
So does a deduplicated `put` on a process of an earlier release, or on a node whose verification call fails. `TestWriteWithoutVerificationCertifiesOnlyAReadableBlob` was the expected failure.

Verifying always was rejected by reasoning. These requests have no content to restore the pairs from, so it would save no data that the cluster holds.
And they would take as long as reading the blob, which released clients abandon after 20 s (bug 4008), so an intact blob could expire because its extension times out.

**Tried and undone (6e793a5, b0d6667):** a verification of up to 2 s before each such write, unless the blob could expire meanwhile. On real processes with three of four shards
overwritten, all four requests got 503. The median certificate request took 16 ms for 200 KB and 912 ms for 200 MiB. In plain use it caused bugs 285 and 3039, which are worse than
a false certificate after damage beyond the fault model. It also left out every expiring blob and every slow disk.

## How it ended

A [model review](../reviews/unavoidable-bugs.md) found that the argument does not cover a failed verification call, which counted as a success for the sake of nodes that are no longer supported.

- **Fix:** the call is repeated, and its shards count only once it has a result. The gateway tracks that per shard, which also fixes [bug 5240](bug-5240-silent-source-blocks-verified-addition.md).
- **Tests:** `TestVerifiedAdditionCountsNoPairWhoseVerificationFails` and `TestVerifiedAdditionRepeatsAFailedVerification` got 201 for a damaged blob before.
- **Rejected:** letting a failed call block its whole owner, as a silent one did. A dead source would then have stopped every deduplication during a rebuild.

Writes without verification are in [the limits](../../docs/limits.md), and their expected failure is deleted.
