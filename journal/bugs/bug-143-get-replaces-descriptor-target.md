# Bug 143: `get -o /dev/fd/1 >> FILE` replaced FILE

- **Found by:** A model, as a lead from reading the code; reproduced by the test below.
- **Symptom:** The earlier content of FILE was lost, and later writes to the descriptor went to an unlinked file.
- **Cause:** `GetFile` resolved the link to a regular file, and renamed its download over it.
- **Fix:** A path that leads to `/dev/fd/N` selects a duplicate of that descriptor, which keeps its offset and `O_APPEND`.
- **Test:** `TestGetFileWritesToAnOpenDescriptorAtItsOffset`.
- **Cost and limits:** Such a download does not resume across runs.
