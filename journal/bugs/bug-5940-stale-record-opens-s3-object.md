# Bug 5940: one stale node let a token without `blob` read an S3 object

- **Symptom.** An owner had deleted a private reference, and kept an S3 object with the same content. If the record came from a node that had missed the deletion, a signed token without `blob` could read the object, or publish it.
- **Cause.** A gateway searches for a reference outside S3 only if the result's record is one of S3. The nodes' claims named no reference, so their claims for the S3 object supported the deleted record.
- **Fix.** From format 3, a claim says whether it rests on a private reference of S3, and then supports no record outside S3. A search for every private read would cost 64 calls, and an edge's hit a round trip.
- **Test.** `TestStaleRecordOutsideS3GetsNoSupportFromAReferenceOfS3`.
