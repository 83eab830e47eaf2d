# Bug 393: a stalled upload blocks the reads of its HTTP/2 connection

- **Found by** the model tester `retire`, with `retire-http2-read-waits-for-spool`. With a slow spool disk, a cached read had no status after 20 s.
- **Cause:** the fix of bug 387 stopped reading the connection, so every frame waited behind the upload's DATA.
- **Fix:** the connection is always read, and HTTP/2 flow control bounds the memory. Its window starts at 192 KiB. After each MiB that handlers have read, it grows to half of what other connections leave of 32 MiB.
  The script's read takes under 10 ms, and the 120 uploads of bug 387 stay within the documented memory.
- **Tests:** `TestStalledHTTP2UploadDoesNotBlockReads`, which fails without the fix, and `TestWindowGrantsStayWithinTheBudget`. `TestHTTP2ServesBodiesAndOffersLargeUploadWindows` now
  requires the large window within 2 MiB of an upload instead of at once.
- **Cost:** a connection's first MiB takes about six round trips. A window cannot be withdrawn, so a connection keeps its grant until it closes. Beside about eight such connections, a further one
  gets about 2 to 3 MB/s over a round trip of 100 ms. Throughput was not measured.
- **Replaced** by the fix of [bug 518](bug-518-idle-http2-connections-keep-windows.md), which is that cost. It also left [bug 3008](bug-3008-http2-window-not-enforced.md).
