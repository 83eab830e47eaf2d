# Bug 8560: An S3 write that arrived after its timeout survived a crash

- **Found by:** The developer of [bug 8421](bug-8421-s3-timed-out-write-keeps-reference.md), as its remainder. A tester reproduced it on the programs.
- **Symptom:** An upload reaches the gateway after its pending write has timed out, and the instance then crashes. A signed URL reads the content until `prune`.
- **Cause:** The timeout had deleted the reference, so the gateway answered 428, and the client library repeated the write with that reservation. Only the instance's memory knew of the revived reference.
- **Fix:** A write uses a reservation only while it is pending, as a part does since [bug 8540](bug-8540-s3-late-part-survives-its-abort.md). The deletion after a later timeout outranks that reservation.
- **Test:** `TestS3WriteThatArrivesAfterItsTimeoutStoresNothing`. Without the fix, its signed URL got 200.
- **Cost:** One lookup in the catalog for a write that needs a reservation.
