# Bug 4014: A refused extension was logged as a possible write

- **Found by:** The model tester `intent`, with `intent-refused-extension-logs-write-intent`.
- **Symptom:** An extension of a blocked blob got 451, and left a `write_intent` line without an `audit` line.
- **Cause:** A regression of bug 430's fix. The check of the reference's visibility requests a certificate with the write's callback.
- **Fix:** That check has no callback.
- **Test:** `TestRefusedExtensionOfABlockedBlobLogsNoIntent`.
- **Cost:** None.
