# Bug 242: Changing a large private object's headers published it

- **Found by:** The model tester `consumer`, with `consumer-s3-large-metadata-update-publishes`.
- **Symptom:** `aws s3 cp` of a private object of 8 MiB or more onto its own key made it public in a public bucket.
- **Cause:** The first fix of bug 207 covered only CopyObject, and aws-cli copies such an object in parts.
- **Fix:** The final fix of bug 207, which the tester's commit lacked: a part that is copied from the upload's own private key makes an
  upload without an ACL private.
- **Test:** `TestS3AppliesOrRefusesEachParameter/header_update`.
- **Cost and limits:** None known.
