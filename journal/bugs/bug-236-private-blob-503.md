# Bug 236: a private blob answers 503 while its owner writes

**Found by** the model tester `field`, with `field-private-blob-503-under-writes`.

**Symptom.** 25 of 129 reads without a token got 503, and none for an unknown ID.

**Cause.** Absence needs `2f + 1` votes that describe one instant. The only evidence was a digest of all the blob's records, which other owners' writes kept changing.

**Fix.** A vote also has a `VisibilityVersion`, an in-memory counter of the merged records that the audience may see. Two votes of a node with the
same version show that it called the blob absent in between.

**Test.** `TestPrivateBlobIsAbsentWhileItsOwnerAddsAndDeletesReferences`. Test and script fail without the fix and pass with it.

**Cost.** One optional field in a vote, and 32 KiB per node. Such a 404 takes a second round of votes. With nodes of the previous release, the digest decides as before.

**Rejected without a trial.** A digest of only the audience's records. A tombstone or a private record does not say whether it replaced a public one, so omitting
them lets votes from before and after two overlapping references add up to a false 404.
