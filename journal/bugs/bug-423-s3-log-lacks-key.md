# Bug 423: The log lacked the key of a POST upload

- **Found by:** The model tester `s3`, with `s3-log-lacks-key`.
- **Symptom:** Its line had only the bucket and the blob ID, so the key could not be recovered after a restore.
- **Cause:** The log took the request's path.
- **Fix:** The form's key is appended.
- **Test:** `TestS3AppliesOrRefusesEachParameter/form_key_in_the_log`.
- **Cost and limits:** None known.
