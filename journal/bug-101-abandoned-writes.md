# An abandoned write ran after later requests

- **Found by** the model testers history, write and client. A DELETE that had timed out on a paused gateway removed 5 of 5 blobs that were stored later.
- **Cause:** a write chose its generation however late it ran.
- **Fix:** between the reservation and the signature, the gateway requires a TCP acknowledgement of the status line's first bytes, or a request that names the reservation in `X-Reservation`.
- **Test:** `TestDeletionOfAnUnconfirmedCallerCommitsNothing`, `TestDelayedDeletionDoesNotRemoveALaterUpload`, `TestWriteIsRepeatedWithItsReservation`.
- **Fault check:** the phase `abandoned_writes` has clients that time out and continue at another gateway. With seed 7101, it finds 224 violations with the gateways of 253fbd9, and none with the fix.
- **Cost and limits:** one more round trip to the client, not measured. The Go client sends an upload after a deletion twice. A client without the header is not covered if its close does not reach a proxy, or its HTTP/2 cancellation is lost.

## The remainder cannot be fixed in the gateway

`TestLateDeletionWithoutTheReservationHeaderIsDropped` is its expected failure. Compare two runs of a client that sends no `X-Reservation`.

1. It sends DELETE to a proxy, which delays it and misses the close. It times out, and stores the blob at another gateway. The proxy then forwards the DELETE, and waits for the answer.
2. It stores the blob at that gateway, and then sends the DELETE, which the proxy forwards at once.

Every process of Gimbal gets the same bytes at the same times, and the proxy acknowledges whatever it is sent. D7 forbids the deletion in run 1, and D10 requires it in run 2.
Only the client can tell them apart. Requiring its header would break the programs that follow the released docs.

HTTP/2 is the same if the client's library keeps the connection and sends no reset. If the reset is only delayed or the connection is cut, a PING before the signature would show it,
as the status line does for HTTP/1. net/http gives a handler no way to send one, and serves HTTP/2 on the TLS connection itself, so that needs another way of serving it. That was not attempted.
