# Bug 211: the gateway that answered 204 serves the deleted blob

**Found by** the model testers `history` and `read`, with `history-deleted-blob-from-sources` and `read-deleted-blob-served-in-handover`.

**Symptom.** In a large handover, 85 and 100 of 100 deleted blobs were served for up to 16 s.

**Cause.** Commits go only to owners. A source stays fresh without the tombstone, and its status, which names no reference, counted as a claim.
`f` owners that missed the deletion and one liar had the same effect.

**Fix.** A gateway keeps its certified tombstones for 60 s (`liveness.Deletions`). For those blobs, statuses allow no read, fills and whole copies
are skipped, and a lookup ignores the votes for replaced records.

**Tests.** `TestDeletingGatewayIgnoresSourcesWithoutTheTombstone`, `TestDeletingGatewayIgnoresOwnersWithoutTheTombstone`. Tests and scripts fail without the fix and pass with it.

**Cost.** One lookup per fetch of a blob that has another live reference, for 60 s after a deletion. About 0.5 KB per deletion for that time.

**Not covered.** A second reference that was deleted under 30 s earlier, and whose tombstone this gateway does not hold, can still count if `f` owners missed that deletion
and another lies. Naming each reference to a quorum would close that, but one uncertified tombstone could then refuse the reads of a live blob. It was not tried.
