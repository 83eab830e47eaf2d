# Bug 3044: Reads of a restored catalog needed a cluster that accepts writes

- **Found by:** The model tester `barrier`, with `barrier-s3-restored-read-needs-write-quorum`. The repair before a read (bug 178) caused it.
- **Symptom:** With 3 of 7 nodes down, or a retired writer key, an intact unchecked object answered 200 by ID and 503 by key.
- **Cause:** A read failed if its certificate request did.
- **Fix:** A read proceeds if the reference's state is unknown after at most 5 s. Copies and ACL changes still fail, and so does a read whose reference is known to be dead and cannot be repaired.
- **Test:** `TestS3ReadsARestoredObjectWithoutCertificates`.
- **Cost:** Each such read can take 5 s longer, and can succeed through another object's reference, as in 253fbd9.
- **Open:** A restored access key needs a certificate request before its first use (bug 224), so signed reads still get 503 (the model tester `renew`, with
  `renew-s3-signed-restored-read-needs-write-quorum`). `TestS3SignedReadOfARestoredCatalogNeedsNoCertificate` is expected to fail. No fix was built. Skipping the request
  would revive deleted keys. For a retired writer key, a GET of the deletion record with the key's token could replace it.
- **End:** The restore applies the records of deleted keys itself, so no read needs a certificate afterwards. The restore needs a cluster that accepts writes. `TestS3RestoreSurvivesAFaultyLinkAndRevivesNoDeletedKey` holds the promise ([design](../design/s3-restore.md)).
