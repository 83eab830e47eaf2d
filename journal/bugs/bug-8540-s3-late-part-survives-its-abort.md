# Bug 8540: An S3 part that was being stored survived the abort of its upload

- **Found by:** A tester of the fix of [bug 8371](bug-8371-s3-replaced-part-survives-purge.md), with `check-s3late-aborted-part-revives`.
- **Symptom:** A client closed the connection of a part that the instance was sending to a gateway, and aborted the upload. After a purge, the owner still read the part by ID, for a week.
- **Cause:** The part reached the cluster after the abort's tombstone, and the client library repeated it with a reservation. Only the part's commit queued the reference again, and an instance skips that once its client has left.
- **Fix:** A part uses a reservation only if its upload is still in progress. Any later deletion outranks that reservation, so a crash of the instance leaves no reference either.
- **Test:** `TestS3PartThatArrivesAfterItsAbortKeepsNoContent`.
- **Cost:** One lookup in the catalog for a part that needs a reservation.
