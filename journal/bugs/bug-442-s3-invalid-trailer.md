# Bug 442: An invalid x-amz-trailer was answered with 500

- **Found by:** The model tester `s3`, as a lead that another model reproduced.
- **Symptom:** PutObject with `x-amz-trailer: nonsense` got `InternalError`.
- **Cause:** versitygw validates the header only for a chunked body.
- **Fix:** Every write validates it, and answers 400.
- **Test:** `TestS3RefusesParametersThatItWouldIgnore/trailer`.
- **Cost and limits:** None known.
