# Bug 3034: Public writes failed under load, because their leases expired

- **Found by:** The model tester `lease`, with `lease-s3-lease-renewal-fails-writes`. The second fix of bug 226 caused it.
- **Symptom:** With 512 concurrent public writes, 6 ms to PostgreSQL and an idle second instance, up to 4% got 503. Two runs logged a deadlock.
- **Cause:** The renewal waited for a writing connection among the writes that it protects, and so did the expiry that preceded the next renewal. Both
  locked several rows in another order than the collector.
- **Fix:** On PostgreSQL the renewal is one statement on a reading connection, which skips locked rows and commits asynchronously. The expiry runs beside it, and
  also skips locked rows. An instance still has 20 connections.
- **Test:** `TestS3LeaseIsRenewedWhileAllWritingConnectionsAreBusy`, `TestLeaseRenewalWaitsForNoWriterLockOrReplica`, `TestLeaseExpirySkipsALockedReservation`.
- **Cost and limits:** A crash of PostgreSQL can lose the last renewal, which can only fail a write. On SQLite the renewal still shares the one writing connection.
- **What failed:** One statement on a writing connection. 12 of 2,588 writes still got 503.
