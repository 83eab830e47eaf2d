# Bug 518: idle HTTP/2 connections kept the window budget

- **Found by** the model tester `window`. Beside 12 idle connections that had each uploaded 2 MiB, an upload of 40 MiB over a round trip of 100 ms took 21.5 s, against 0.5 s at 253fbd9.
- **Cause:** the fix of [bug 393](bug-393-http2-read-waits-for-upload.md) granted the budget to connections. HTTP/2 cannot withdraw a connection's window, so a grant lasted until the close.
- **Fix:** the budget goes to streams, whose windows end with them. A stream starts with 192 KiB, and grows to 1 s of its recent rate, within half of what the others leave.
  It shrinks by withholding increments. Its grant returns once it has ended and its bytes have left the buffer. The connection's window opens when a handler first reads a body,
  so a client without a token still gets 192 KiB.
- **Tests:** `TestEndedUploadsReleaseTheWindowBudget`, `TestSlowUploadsLeaveTheWindowBudget`. `TestWindowGrantsStayWithinTheBudget` now counts the bytes that 100 clients can send, with the same limit.
  `TestHTTP2ServesBodiesAndOffersLargeUploadWindows` required a stream window of 15 MiB at once. The first test requires it after 2 MiB, when the connection's was due.
- **Cost:** an upload needs two round trips to reach its full window, also on a used connection. A connection's uploads buffer 192 KiB each, as they would on separate connections.

These are the times of that upload, on four real nodes and a busy machine. The three versions ran at the same time, each for up to three uploads.

| Beside 12 | 253fbd9 | Before | After |
|---|---|---|---|
| (nothing) | 1.4 to 1.8 s | 2.2 to 2.7 s | 1.7 to 2.2 s |
| idle connections | 1.2 s | 22.2 s | 1.2 to 1.6 s |
| uploads of 650 KB/s | 0.9 to 1.0 s | 1.9 and 22.4 s | 1.4 s |
| uploads that stall after a fast 2 MiB | 1.1 s | 22.2 s | 22.1 s |

With a slow spool disk, 120 uploads of 20 MiB (bug 387) peak at 1,228, 168 and 169 MiB of resident memory.

**Rejected:** GOAWAY on an idle connection fails a client's next request if it cannot repeat its body. A grant by `Content-Length` is left over after a canceled upload, or one of unknown size.

## Open: fast uploads that stall

`TestStalledUploadsLeaveTheWindowBudget` is its expected failure. A stream keeps its grant until it has used it or ends, which is after a minute without a byte.
Only SETTINGS can reduce its window, by at most the initial 192 KiB. Granting the same bytes twice would exceed the memory limit when both send (bug 387), or block the connection (bug 393).
