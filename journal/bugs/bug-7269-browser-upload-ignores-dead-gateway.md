# Bug 7269: a browser upload never left a dead gateway

- **Found by** a tester, at d74b435e (`connector-browser-upload-ignores-dead-gateway`).
- **Symptom.** With one of three gateways down, a third of the uploads failed.
- **Cause.** Every attempt went to the owner.
- **Fix.** A network error suspends the gateway, and every second attempt goes to a substitute.
- **Cost.** None.
- **Test.** "uploads pass a dead gateway and one that is cut off" in `web/test/upload.test.ts`.
