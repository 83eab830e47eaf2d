# Bug 387: HTTP/2 uploads exceeded the gateway's memory limit

- **Found by** the model tester `byzantine`, with `byzantine-http2-uploads-exceed-memory`. 120 uploads of 20 MiB raised the resident memory by 2,106 MiB.
- **Cause:** net/http buffers a connection's whole receive window, 16 MiB, on the heap while the handler waits for a spool worker.
- **Fix:** the gateway stops reading a connection while over 192 KiB of its DATA frames are unconsumed, which it infers from net/http's WINDOW_UPDATE frames. The script now measures 191 MiB.
- **Test:** `TestUnreadHTTP2BodyIsNotBufferedOnTheHeap`.
- **Cost:** an upload that waits for the gateway also delays the other requests of its connection. An upload advances only while its client reads the connection. Throughput was not measured.
- **Rejected:** a window of 256 KiB limits an upload to 2.6 MB/s over a round trip of 100 ms.
- **Replaced** by the fix of [bug 393](bug-393-http2-read-waits-for-upload.md).
