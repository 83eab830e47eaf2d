# Bug 108: Uploads through one form overwrote each other

- **Found by:** The model tester `s3`, with `s3-post-filename`.
- **Symptom:** Three files got 204 and the single key `uploads/${filename}`.
- **Cause:** versitygw's form parser discards the file's name.
- **Fix:** A form with `${filename}` in any field gets 501, before anything is stored.
- **Test:** `TestS3AppliesOrRefusesEachParameter/filename_variable`.
- **Cost and limits:** The variable is refused, not substituted. The parser reads the body only through an unexported type or fasthttp's own
  stream, and replacing that stream releases it, so the name cannot be read without a fork.
