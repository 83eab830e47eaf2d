# Bug 146: S3 reads trusted the link to the gateway (partly open)

- **Found by:** A model, which reproduced a lead with a proxy that inverts one bit.
- **Symptom:** GetObject returned the corrupted bytes with status 200, and UploadPartCopy recorded their ETag and checksum.
- **Cause:** Both use `OpenRange`, which cannot verify content.
- **Fix:** The download of a whole object is hashed, and its last bytes are withheld unless it matches its ID. A copied range is read twice,
  and refused if the reads differ.
- **Test:** `TestS3DetectsCorruptionOnTheLinkToTheGateway`.
- **Cost and limits:** One BLAKE3 pass per download, and a second read and MD5 per copied range; neither was timed. Open: a ranged GetObject
  (`TestS3DetectsACorruptedRangeOnTheLinkToTheGateway`, expected to fail), and a link that corrupts both reads of a copied range alike. The
  gateway's API has no proof for a range, and the catalog no digest of one. Reading each range twice would double the gateways' load and
  still miss the second case, so it was not tried. With `https://`, TLS detects all of these.
