# Bug 226: A killed publication left a private object public by ID

- **Found by:** The model tester `service`, with `service-s3-killed-publication`.
- **Symptom:** The object was public by ID for `--commit-timeout`, and `put-object-acl private` answered 200 without effect.
- **Cause:** The public reference existed before the catalog knew of it.
- **Fix:** Every reference starts as a private one, and is published only after its reservation. A withdrawal makes the public reservations
  of its key and blob due at once.
- **Test:** `TestS3WithdrawalRemovesTheReferenceOfAKilledPublication`.
- **Cost and limits:** One more write to the cluster per public object, not timed. Without a withdrawal, the reference of a killed
  publication lasted for `--commit-timeout`.
- **Second fix:** For that time the object was private in the catalog and public by ID (the model tester `residual`, with
  `residual-s3-killed-publication-stays-public`). A public reservation now has a lease of 15 s in the table `publication_leases`. Its instance renews it, and any
  instance makes it due once it has expired. An instance renews before it expires, so a slow catalog does not end its own writes.
- **Test:** `TestS3KilledPublicationLeavesAPrivateObjectPrivateByID`, `TestS3PublicationOutlastsItsFirstLease`, `TestOnlyAnUnrenewedPublicationLeaseExpires`.
- **Cost:** One more row per public write, not timed. A public write fails if its instance is paused or cut off from the catalog for 15 s while another runs.
  The lease caused bugs 3034 and 4013.
- **Open:** The object is public by ID for about 15 s, as after a withdrawal, and for as long as no instance runs
  (`TestS3KilledPublicationLeavesAPrivateObjectPrivateByIDAtOnce`, expected to fail). The catalog and the cluster share no transaction. Publishing after the commit was
  not built: until the publication, and after a kill, the key would name a public object that no anonymous reader can fetch, in place of the one that it replaced.
- **End:** A grant is added only after the commit that makes its row public. See [the redesign](../design/s3-grants.md). Tests: `TestS3KilledPublicationIsPublicByIDOnlyIfItHasCommitted`.
