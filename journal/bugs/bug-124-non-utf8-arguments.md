# Bug 124: Arguments lost invalid UTF-8

- **Found by:** The model tester `client`, with `client-non-utf8-arguments`.
- **Symptom:** Two `get -o` with distinct Latin-1 names wrote one file.
- **Cause:** kong's string and path mappers pass each value through JSON.
- **Fix:** `clientcli.KeepArgumentBytes` registers mappers that keep the bytes, also in `gimbal-lab` and `gimbal-s3`.
- **Test:** `TestArgumentsKeepInvalidUTF8`, `TestLabArgumentsKeepInvalidUTF8`, `TestS3ArgumentsKeepInvalidUTF8`.
- **Cost and limits:** None known.
