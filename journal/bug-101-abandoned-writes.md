# An abandoned write ran after later requests

- **Found by** the model testers history, write and client. A DELETE that had timed out on a paused gateway removed 5 of 5 blobs that were stored later.
- **Cause:** a write chose its generation however late it ran.
- **Fix:** between the reservation and the signature, the gateway requires a TCP acknowledgement of the status line's first bytes, or a request that names the reservation in `X-Reservation`.
- **Test:** `TestDeletionOfAnUnconfirmedCallerCommitsNothing`, `TestDelayedDeletionDoesNotRemoveALaterUpload`, `TestWriteIsRepeatedWithItsReservation`.
- **Fault check:** the phase `abandoned_writes` has clients that time out and continue at another gateway. With seed 7101, it finds 224 violations with the gateways of 253fbd9, and none with the fix.
- **Cost and limits:** one more round trip to the client, not measured. The Go client sends an upload after a deletion twice. A client without the header is not covered if its close does not reach a proxy, or its HTTP/2 cancellation is lost.
