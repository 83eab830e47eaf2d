# Bug 6304: a new era refuses a deletion of all references

- **Symptom.** In seed 2901038 of `TestRandomFaultsWithFloor`, an era began 200 ms into a reshuffle. A `DELETE ?all=true` that was waiting for the new owners got 503 `superseded`, with no other write of that blob.
- **Cause.** No owner acknowledges its tombstone below the new base, so it needs another. That could delete a reference that was added after the first was visible, and the votes do not show the single references.
- **Fix.** Each vote on its reservation bounds the ranks of the blob's live records. The deletion continues if a quorum has none above its first tombstone. The lookup before the reservation would not do, since a reference can be added between the two.
- **Tests.** `TestFloorRule2DeletionOfAllReferencesContinuesInTheNextEra`, and `TestFloorRule2DeletionOfAllReferencesSparesALaterUpload` for the 503 that must remain.
- **Cost.** That vote reads all records of the blob instead of at most 1,024. Nodes of d74b435e report no bound, so the 503 remains until a quorum is upgraded.
