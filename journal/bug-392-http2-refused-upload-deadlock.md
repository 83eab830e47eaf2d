# Bug 392: a refused upload deadlocks its HTTP/2 connection

- **Found by** the model tester `retire`, with `retire-http2-refused-upload-deadlock`. Beside a download, an upload that got 401 stopped every response of its connection. The fix of bug 387 caused it.
- **Cause:** the gateway read no frame while the refused body was unread. net/http discards that body only after the response, which needed a WINDOW_UPDATE behind it.
- **Fix:** the input limit is suspended from the first write of a response to a request with a body until that response is flushed.
- **Test:** `TestResponseToAnUnreadHTTP2BodyReceivesWindowUpdates`.
- **Cost:** while a client grants no window for such a response, its connection can again buffer up to 16 MiB.
- **Rejected without a trial:** draining the body on a goroutine, which would outlive the handler.
