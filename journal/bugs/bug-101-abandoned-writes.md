# Bug 101: an abandoned write ran after later requests

- **Found by** the model testers history, write and client. A DELETE that had timed out on a paused gateway removed 5 of 5 blobs that were stored later.
- **Cause:** a write chose its generation however late it ran.
- **Fix:** between the reservation and the signature, the gateway requires a TCP acknowledgement of the status line's first bytes, or a request that names the reservation in `X-Reservation`.
- **Test:** `TestDeletionOfAnUnconfirmedCallerCommitsNothing`, `TestDelayedDeletionDoesNotRemoveALaterUpload`, `TestWriteIsRepeatedWithItsReservation`.
- **Fault check:** the phase `abandoned_writes` has clients that time out and continue at another gateway. With seed 7101, it finds 224 violations with the gateways of 253fbd9, and none with the fix.
- **Cost and limits:** one more round trip to the client, not measured. The Go client sends an upload after a deletion twice. A client without the header is not covered if its close does not reach a proxy, or it abandons an HTTP/2 stream without a reset.

## HTTP/2

- **Cause:** the gateway checked only whether a reset had already arrived. One that was delayed, or lost with its connection, let the write run.
- **Fix:** the gateway sends a PING at the same point, and requires its acknowledgement. Frames arrive in order, so an earlier reset has canceled the request by then.
  net/http gives a handler no way to send one. It therefore serves HTTP/2 on a wrapper of the TLS connection, which inserts the PING at a frame boundary outside a header block.
- **Test:** `TestHTTP2ConfirmationDetectsADelayedReset`, `TestHTTP2ConfirmationsDoNotCorruptConcurrentResponses`, `TestPingSplitsNoFrameOrHeaderBlock`, `TestPingTimesOutOnlyAfterTheProgressEnds`, `TestSlowConfirmationIsNoStall`.
- **Cost:** one round trip per HTTP/2 write, behind the connection's queued data; the write gets 503 if that takes over 25 s. net/http no longer sees the cipher suite, so it accepts
  HTTP/2 on the TLS 1.2 suites that HTTP/1 already accepts.

## The remainder cannot be fixed in the gateway

`TestLateDeletionWithoutTheReservationHeaderIsDropped` was its expected failure. Compare two runs of a client that sends no `X-Reservation`.

1. It sends DELETE to a proxy, which delays it and misses the close. It times out, and stores the blob at another gateway. The proxy then forwards the DELETE, and waits for the answer.
2. It stores the blob at that gateway, and then sends the DELETE, which the proxy forwards at once.

Every process of Gimbal gets the same bytes at the same times, and the proxy acknowledges whatever it is sent. D7 forbids the deletion in run 1, and D10 requires it in run 2.
Only the client can tell them apart. Requiring its header would break the programs that follow the released docs.

HTTP/2 is the same if the client's library keeps the connection and sends no reset.
A PING or a TCP acknowledgement ends at the proxy. Only a final response passes it, and a client that follows the released docs sends nothing in reply to one.

Another model checked this argument, and found no gap. A timestamp from the edge would not help, since a paused edge stamps the request late. `Expect: 100-continue` ends at nginx.
A redirect to a URL that names the reservation would reach the client, but the documented `curl` commands follow none.

## How it ended

The argument survived a [model review](../reviews/unavoidable-bugs.md), so the remainder is in [the limits](../../docs/limits.md). Its expected failure is deleted.
