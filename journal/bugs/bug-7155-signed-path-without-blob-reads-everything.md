# Bug 7155: a signed URL with a misspelled claim read all its owner's blobs

- **Found by** a tester, at d74b435e, by hand.
- **Symptom.** A token had `blob_id`, the API's own field name, instead of `blob`. Its URL worked, and so did the same URL with any other private blob of the owner.
- **Cause.** Unknown claims are ignored, and only a site's path required `blob`.
- **Fix.** A token in a path has no right to read without `blob`, also for `publish` and `POST /references`. The first test of such a URL gets 403 with the reason.
  The token still works in the `Authorization` header, since a server may need it there; the fix keeps the mistake from being deployed.
- **Cost.** A program that puts such a token into URLs must add the claim. The changelog has that step.
- **Tests.** `TestTokenInAPathReadsNothingWithoutTheClaimBlob`, `TestSignedTokenHasTheRightsOfItsClaims`. Tests and scripts that had such a token in a path now name the blob, or use the header
  if they are about a token without `blob`: `edge-silent-node-refuses-token-reads`, `edge-stale-node-opens-s3-object`, `review-edge-token-refusal-takes-seconds`,
  `review-token-download-outlives-deletion`, `review-token-owners-collide` and the load of `record-promises`.
