# Bug 425: One truncated file aborted `put DIRECTORY`

- **Found by:** The model tester `client`, with `client-put-aborts-on-truncated-file`.
- **Symptom:** The unchanged files were not reported as stored.
- **Cause:** The resulting `io.EOF` was not classified as an error of one file.
- **Fix:** A read below the original size that meets the end of the file returns a `PathError`.
- **Test:** `TestTruncationDuringAnUploadIsAPathError`.
- **Cost and limits:** None known.
