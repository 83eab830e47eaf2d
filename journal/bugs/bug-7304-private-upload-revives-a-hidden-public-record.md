# Bug 7304: a private upload made a hidden, failed public write take effect

- **Found by** a review of the limits at d74b435e. It is the remainder of [bug 215](bug-215-failed-write-applies-in-part.md) with at most `f` denials.
- **Symptom.** A public upload fails with its record on one node, which then is down. The others collect its pairs. Another owner uploads the content privately. The node returns, its record spreads, and the blob is public.
- **Cause.** A first public upload was the only write that signed a record of which no quorum knew. So no vote showed it to the private upload.
- **Fix.** That upload now reserves its generation too. A private upload whose quorum shows such evidence, and no live reference, first commits a tombstone of all references.
  [The design](../design/write-intents.md#evidence-of-public-writes-7304) has the rules, the model and the cost.
- **Tests.** `TestPrivateUploadDoesNotReviveAPublicRecordOnASilentNode`, `TestPrivateUploadCancelsEveryHiddenPublicWrite`, `TestFailedUploadRules`, and for safety `TestPrivateUploadKeepsASavedPublicReferenceThatAShardMissed`.
- **What remains** is [bug 7940](bug-7940-failed-public-write-without-evidence.md).
