# Bug 303: most of 100 concurrent uploads failed

- **Found by** the model testers `write` and `store`, with `write-concurrent-uploads-collapse` and `store-queued-uploads-time-out`: 73 to 85 of 100 got 503 at 200 Mbit/s.
- **Cause:** uploads take turns at the encoding memory. Once a turn took over 60 s, the nodes discarded the open transfer, and the retry counted as a stall (bug 305).
- **Fix:** the gateway sends a keepalive for each open transfer every 15 to 25 s. All 100 were stored, in 152 s.
- **Test:** `TestTransfersStayOpenWhileTheUploadWaitsForMemory`, `TestKeepaliveKeepsAnIdleUploadOpen`.
- **Rejected:** admitting four large uploads at a time. Four of 4 GiB would block every upload above 4 MiB for minutes, and small uploads or a slow link could still stretch a turn beyond 60 s.
- **Limits:** concurrent uploads share the link, so they all finish late. The Go client expects 128 KiB/s per upload, and retries otherwise.
  A node of an earlier release ignores the keepalive, and gets its pairs again.
