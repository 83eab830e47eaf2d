# Bug 7268: a browser upload hung on a paused gateway

- **Found by** a tester, at d74b435e (`connector-browser-upload-hangs-on-paused-gateway`).
- **Symptom.** `putBlob` and `putSite` were pending after 100 s, with a stall timeout of 2 s.
- **Cause.** The timer began at the first progress event, which an unanswered preflight request never gives. After the last byte it allowed 8 s per MiB without a probe.
- **Fix.** The timer runs from the start. The upload waits longer only while its gateway answers a probe, and the request is queued in the browser or being stored.
- **Cost.** One probe per stall timeout of such a wait.
- **Test.** "an upload to a paused gateway fails" in `web/test/upload.test.ts`.
