# Bug 146: S3 reads trusted the link to the gateway

- **Found by:** A model, which reproduced a lead with a proxy that inverts one bit.
- **Symptom:** GetObject returned the corrupted bytes with status 200, and UploadPartCopy recorded their ETag and checksum.
- **Cause:** Both use `OpenRange`, which cannot verify content.
- **Fix:** The gateway's route `/v1/blobs/{id}/frames/{range}` sends a CRC-32C after each 256 KiB. gimbal-s3 passes on only verified frames,
  and requests a corrupted one again. Whole downloads use it too, because a client may resume one that ended short, and they are still hashed.
- **Test:** `TestS3DetectsCorruptionOnTheLinkToTheGateway`, `TestS3DetectsACorruptedRangeOnTheLinkToTheGateway`,
  `TestS3DetectsACorruptedRangeBehindTheEdge` and `TestS3ReadsFromAGatewayWithoutFrames`. Reads and ACL changes also worked with the binaries
  of 253fbd9 on either side.
- **Cost and limits:** The edge no longer caches reads by key. One download of a cached 64 MiB object ran at 614, 692 and 603 MiB/s instead of
  1,094, 1,159 and 1,127, and as a range at 972, 1,024 and 799 instead of 1,298, 1,429 and 1,434, in alternating runs on a loaded machine.
  A gateway of an earlier release lacks the route, and is read as before, with one request more. A CRC detects accidents, not forgery.
- **A gap in the fix:** The model tester `range` corrupted `X-Blob-Size` to 0, which left no frame to verify, and UploadPartCopy recorded an
  empty part. That size is now accepted only for the empty blob's ID (`TestRangeReaderWithChecksumsAcceptsSizeZeroOnlyForTheEmptyBlob`), and a
  copy checks its length.
- **Rejected:** The first fix read a copied range twice, which missed a link that corrupts both reads alike. A checksum in a header or trailer
  would not survive the edge, which cuts ranges from cached slices. Refusing `http://` would break `gimbal up`, and leave the link behind an edge.
