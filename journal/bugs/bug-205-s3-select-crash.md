# Bug 205: SelectObjectContent terminated gimbal-s3

- **Found by:** The model tester `s3`, with `s3-select-crash`.
- **Symptom:** One request with an empty `RequestProgress` ended the process with status 2.
- **Cause:** versitygw's default implementation dereferences a nil field, in a goroutine without recovery.
- **Fix:** `checkQuery` refuses `?select` before it is routed.
- **Test:** `TestS3AppliesOrRefusesEachParameter/select`.
- **Cost and limits:** None known.
