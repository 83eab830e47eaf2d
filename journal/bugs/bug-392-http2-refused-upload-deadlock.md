# Bug 392: a refused upload deadlocks its HTTP/2 connection

- **Found by** the model tester `retire`, with `retire-http2-refused-upload-deadlock`. Beside a download, an upload that got 401 stopped every response of its connection. The fix of bug 387 caused it.
- **Cause:** the gateway read no frame while the refused body was unread. net/http discards that body only after the response, which needed a WINDOW_UPDATE behind it.
- **Fix:** that of [bug 393](bug-393-http2-read-waits-for-upload.md), with which a connection is always read.
- **Test:** `TestResponseToAnUnreadHTTP2BodyReceivesWindowUpdates` hangs without it.
- **Replaced:** suspending the input limit during the response. It passed the script, but let such a connection buffer 16 MiB.
