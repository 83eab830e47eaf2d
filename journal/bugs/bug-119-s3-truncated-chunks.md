# Bug 119: Truncated or altered aws-chunked bodies were committed

- **Found by:** The model tester `s3`, with `s3-unverified-last-chunk`.
- **Symptom:** A body with 100,000 of 300,000 declared bytes, and one with an altered last chunk, replaced the object.
- **Cause:** versitygw's signed decoder verifies a chunk only when the next header arrives, and takes the end of its input for success.
- **Fix:** The end of the input before the final chunk is an error, as is a size below the declared one.
- **Test:** `TestS3AppliesOrRefusesEachParameter/truncated_chunks`.
- **Cost and limits:** None known.
