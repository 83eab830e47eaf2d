# Bug 467: The S3 keys `/` and `//` got the error code `400`

- **Found by:** A model tester, as a lead.
- **Symptom:** The error had the code `400` and the message "Bad Request", and the manual did not exclude these keys.
- **Cause:** versitygw refuses a key of only slashes with that error, before it calls the backend.
- **Fix:** The response is replaced with `InvalidURI` and the reason. The keys stay unsupported.
- **Test:** `TestS3NamesTheErrorOfAKeyOfSlashes`.
- **Cost:** None.
