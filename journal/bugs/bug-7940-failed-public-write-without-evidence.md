# Bug 7940 (open): a failed public write that has left no evidence

- **Found by** the author of the fix of [7304](bug-7304-private-upload-revives-a-hidden-public-record.md), by reading.
- **Symptom.** As in 7304, if no quorum has evidence of the write. A gateway of d74b435e reserves no first public rank. And the evidence of a repeated upload is the earlier record, which an index drops 7 days after its expiry
  if it has generation 0, that is, if it is from the cluster's first era.
- **Bound.** The hidden record becomes old with the tombstone retention. No synced index takes it from one node after that.
- **Why it stays.** The votes are those of content that was never stored. So the private upload would need a tombstone for every new blob, which doubles its commits and gives it a rank that the revocation lists must name.
  [Marks per record](../design/write-intents.md#denials-per-record-215) would cover it, and were not built.
- **Test.** `TestPrivateUploadCancelsAFailedUploadWithoutAReservation`, an expected failure.
