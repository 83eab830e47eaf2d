# Bug 7270: a browser upload spent its retry budget while it sent

- **Found by** a tester, at d74b435e (`connector-browser-upload-spends-budget-while-sending`).
- **Symptom.** A long upload failed at its second broken connection.
- **Cause.** The budget never paused.
- **Fix.** The time until an attempt's last progress is exempt, as in Go.
- **Cost.** None.
- **Test.** "the retry budget pauses while an upload sends bytes" in `web/test/upload.test.ts`.
