# Bug 490: A form just below `--max-object-size` was refused

- **Found by:** A model, from a lead, and the model tester `replay`, with `replay-s3-form-overhead-counts-as-size`.
- **Symptom:** With a limit of 1 MiB, a file of 100 bytes less got `EntityTooLarge`.
- **Cause:** The limit was compared with the size of the request, fields included.
- **Fix:** The file is counted as it is read. Only a request of over 1 MiB above the limit is refused before that.
- **Test:** `TestS3AppliesMaxObjectSizeToTheFileOfAForm`.
- **Cost and limits:** A file just above the limit is spooled before its refusal.
