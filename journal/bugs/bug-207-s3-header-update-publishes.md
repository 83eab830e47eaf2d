# Bug 207: Changing a private object's headers published it

- **Found by:** The model tester `field`, with `field-metadata-update-publishes`.
- **Symptom:** `s3cmd modify` and `rclone touch` made a private object in a public bucket public.
- **Cause:** They copy the object onto its own key without an ACL, so the copy followed its bucket.
- **Fix:** Such a copy of a private object stays private, also if it is made in parts.
- **Test:** `TestS3AppliesOrRefusesEachParameter/header_update`.
- **Cost and limits:** None known.
