# Bug 6304: a new era refuses a deletion of all references (open)

- **Symptom.** In seed 2901038 of `TestRandomFaultsWithFloor`, an era began 200 ms into a reshuffle. A `DELETE ?all=true` that was waiting for the new owners got 503 `superseded`, with no other write of that blob.
- **Cause.** No owner acknowledges its tombstone below the new base, so it needs another. That could delete a reference that was added after the first was visible, and the votes do not show the single references.
- **Remedy, not built.** The votes on its reservation would need the highest rank of the blob's other records. It could then continue if none is above the first tombstone. The lookup before the reservation has that rank already, but a reference can be added between the two.
- **Test.** `TestFloorRule2DeletionOfAllReferencesContinuesInTheNextEra` is an expected failure.
