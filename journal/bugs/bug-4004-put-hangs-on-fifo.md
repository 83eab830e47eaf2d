# Bug 4004: `put DIRECTORY` hung on a file that a FIFO had replaced

- **Found by:** The model tester `catalog`, with `catalog-put-hangs-on-replaced-file`.
- **Symptom:** After 60 s the command had printed 50 of 99 IDs.
- **Cause:** The open waited for a writer, and the comparison with the listed file came after it.
- **Fix:** A listed file is opened with `O_NONBLOCK`. A FIFO that is named as an argument is read as before.
- **Test:** `TestPutFilesRefusesAFileThatWasReplacedWithAFIFO`.
- **Cost:** By open(2), a file on which another process holds a write lease fails instead of waiting.
