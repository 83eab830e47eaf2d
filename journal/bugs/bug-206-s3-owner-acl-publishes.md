# Bug 206: A non-public ACL published an object in a public bucket

- **Found by:** The model tester `s3`, with `s3-owner-acl-publishes`.
- **Symptom:** Uploads with `bucket-owner-read` or `bucket-owner-full-control` were readable without credentials.
- **Cause:** Only the ACL `private` kept an object from following its bucket.
- **Fix:** Only an upload without an ACL follows its bucket.
- **Test:** `TestS3AppliesOrRefusesEachParameter/owner_ACLs`.
- **Cost and limits:** Objects that were published this way stay public until they are withdrawn.
