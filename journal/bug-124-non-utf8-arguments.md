# Bug 124: Arguments lost invalid UTF-8

- **Found by:** The model tester `client`, with `client-non-utf8-arguments`.
- **Symptom:** Two `get -o` with distinct Latin-1 names wrote one file.
- **Cause:** kong's string and path mappers pass each value through JSON.
- **Fix:** `gimbal` and `gimbal-client` register mappers that keep the bytes.
- **Test:** `TestArgumentsKeepInvalidUTF8`.
- **Cost and limits:** `gimbal-s3` and `gimbal-lab` still use kong's mappers.
