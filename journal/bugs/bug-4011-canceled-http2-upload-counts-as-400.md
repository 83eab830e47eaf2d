# Bug 4011: A canceled HTTP/2 upload was counted as 400

- **Found by:** The model tester `protocol`, with `protocol-http2-cancel-counts-as-400`.
- **Symptom:** 40 of 40 uploads that were reset inside their bodies had the status 400 in the metrics, instead of 499.
- **Cause:** `classifyError` tested for an incomplete body before the cancellation.
- **Fix:** Over HTTP/2, the cancellation comes first. An HTTP/1 client that closes only its sending side still reads its 400.
- **Test:** `TestOnlyACanceledHTTP2BodyIsClassifiedAsClientClosed`. The script passes.
- **Cost:** None.
