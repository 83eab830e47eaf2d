# Bug 294: A publication that fails early is retried after a replacement or withdrawal

- **Found by:** The model tester `publish`, with `publish-s3-retried-publication-publishes-replacement`. c227f37 has it too.
- **Symptom:** The only gateway of an instance was killed during a publication, and stayed down beyond the retry budget of 30 s. Another instance replaced the object with
  a private one, or withdrew it. The publication got 503, and the retry of aws-cli made the key public. That command overlaps the other request, so its history is linearizable.
- **Cause:** Only `replaceReference` calls `IsPublicationRetryable`, but the certificate requests of `changeVisibility` precede it. The journal of bug 291 names this limit.
- **Test:** `TestS3PublicationThatFailsBeforeItsAllocationIsNotRetryableAfterAReplacement` is expected to fail.
- **Not built:** Read the key again after those failures too, and answer 409 if its reference has changed.
- **End:** A publication commits before it needs the cluster, and succeeds if a later write has ended its grant. A change between its 503 and the retry is in `docs/limits.md`. See [the redesign](../design/s3-grants.md). Tests: `TestS3PublicationThatFailsUntilItsTimeoutIsNotRetryableAfterAReplacement`.
