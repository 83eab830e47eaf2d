# Bug 7940 (open in part): a failed public write that has left no evidence

- **Found by** the author of the fix of [7304](bug-7304-private-upload-revives-a-hidden-public-record.md), by reading.
- **Symptom.** As in 7304, if no quorum has evidence of the write. There were two causes.
- **Fixed: the evidence was dropped.** That of a repeated upload is the earlier record. An index dropped it 7 days after its expiry if it had generation 0, that is, if it was from the cluster's first era.
  From format 3 on it now stays until it is old, like those of later generations and like the hidden record. The test is `TestPrivateUploadCancelsAFailedRenewalOfALongExpiredReference`.
  That keeps those records for at most 8 eras from the start of format 3. A node of d74b435e still drops them, so its index syncs with newer nodes list them until it is upgraded.
  `TestOnlyExpiredRecordsOfGenerationZeroAreCollected` required the early removal. It now does so in a cluster without eras, and `TestLongExpiredRecordOfGenerationZeroIsDroppedOnceItIsOld` has the later one.
- **Open: a gateway of d74b435e reserves no first public rank.** The hidden record becomes old with the tombstone retention, and no synced index takes it from one node after that. So this ends one retention after the upgrade.
- **Why it stays.** The votes are those of content that was never stored; the model's variant `UnreservedUpload` has the schedule. So the private upload would need a tombstone for every new blob, which doubles its commits and gives it a rank that the revocation lists must name.
  [Marks per record](../design/write-intents.md#denials-per-record-215) would cover it, and were not built. Marks for only the records that arrive without a pair fail in the model, in 13 steps.
- **Test.** `TestPrivateUploadCancelsAFailedUploadWithoutAReservation`, an expected failure.
