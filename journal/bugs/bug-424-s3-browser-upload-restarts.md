# Bug 424: The browser example resent a file after a lost completion

- **Found by:** The model tester `s3`, with `s3-browser-upload-restarts`.
- **Symptom:** Chromium sent 6 parts for a file of 3.
- **Cause:** The retry listed the parts, which answers 404 after a completion, and the page took that for an expiry.
- **Fix:** The page saves the parts' ETags before the completion, and repeats only that.
- **Test:** `web/test/s3.test.ts`, which loses the first completion's response.
- **Cost and limits:** One more request.
