# Bug 5800: an edge's request for a ticket waited 5 s for a paused gateway

- **Symptom.** A signed token without `blob` read a private blob whose record is one of S3. While the blob's gateway was paused, the read took 5 s, also from the edge's cache.
- **Cause.** Each such read asks a gateway for a reference outside S3. Unlike reads and forwarded requests, that call had only the timeout of the revocation feed, and no check for silence.
- **Fix.** `RequestTicket` leaves a silent gateway if another is reachable, or else after `FirstByteTimeout`.
- **Test.** `TestTicketRequestSkipsAPausedGateway`.
