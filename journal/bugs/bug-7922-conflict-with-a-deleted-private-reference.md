# Bug 7922: an upload got 409 for a private reference that had been deleted

- **Found by** `TestRandomFaultsWithLayouts/792040`, in the simulation only. It failed in 6 of 8 runs at ae6c52f4.
- **Symptom.** Two seconds after a deletion of all references, an upload without a visibility got 409, "stores this blob privately under another reference". One node had missed the deletion, and one replayed records.
  It needs no lying node if two nodes have each missed the deletion of another reference. An addition without a visibility had the same bug.
- **Cause.** The refusal followed the rule of reads, for which `f + 1` fresh shards suffice. That rule may lag a deletion by 60 s, and the refusal of a write may not.
- **Fix.** Before the 409, the gateway looks up each private reference that a vote shows, by the rule of the other visibility conflict: a quorum has no record that ends it, and `f + 1` shards hold it.
  If none is confirmed, it writes back the records that have replaced them, and asks again. So the tombstone of a failed deletion is on a quorum before it allows a publication, and causes no lasting 503.
- **Rejected.** Reading the removals in the first votes. A node that shows one private reference lists no removal of another.
- **Tests.** `TestUploadWithoutAVisibilityIgnoresADeletedPrivateReference`, `TestWriteWithoutAVisibilityIgnoresDeletionsThatDifferentNodesMissed`, `TestFailedDeletionTakesEffectBeforeAnUploadWithoutAVisibility`.
- **Cost.** One more lookup before this 409, and two for an addition. The 409 now needs a quorum's votes on that reference. A stale node of d74b435e ignores the write-back, so the write can get 503 until its next index sync.
