# Bug 381: a presigned POST failed if the gateways paused in its key check

- **Found by** one failure of `TestS3WriteRetriesItsKeyCheck` on a busy host.
- **Symptom.** The form got 503 after 2.2 s of silence, where other writes wait for 30 s (bug 357).
- **Cause.** versitygw looks up a form's key without the request, so the lookup could not tell it from a read, and made one attempt.
- **Fix.** For 2 s after a form, a read checks its key beforehand with its own timeout, and the lookup waits like a write.
- **Test.** `TestS3FormOutlastsAGatewayThatPausesInItsKeyCheck`.
- **Cost.** In those 2 s, a read renews its key check up to 1 s earlier.
