# Bug 226: A killed publication left a private object public by ID (partly open)

- **Found by:** The model tester `service`, with `service-s3-killed-publication`.
- **Symptom:** The object was public by ID for `--commit-timeout`, and `put-object-acl private` answered 200 without effect.
- **Cause:** The public reference existed before the catalog knew of it.
- **Fix:** Every reference starts as a private one, and is published only after its reservation. A withdrawal makes the public reservations
  of its key and blob due at once.
- **Test:** `TestS3WithdrawalRemovesTheReferenceOfAKilledPublication`.
- **Cost and limits:** One more write to the cluster per public object, not timed. Without a withdrawal, the reference of a killed
  publication lasts for `--commit-timeout`.
- **Open:** For that time the object is private in the catalog and public by ID (the model tester `residual`, with
  `residual-s3-killed-publication-stays-public`). `TestS3KilledPublicationLeavesAPrivateObjectPrivateByID` is expected to fail. A shorter reservation
  would only narrow it. Publishing after the commit needs a durable queue of publications, and was not tried for lack of time.
