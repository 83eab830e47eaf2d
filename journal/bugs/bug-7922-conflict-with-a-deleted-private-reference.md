# Bug 7922: an upload gets 409 for a private reference that has been deleted (open)

- **Found by** `TestRandomFaultsWithLayouts/792040`, in the simulation only. It failed in 6 of 8 runs at ae6c52f4.
- **Symptom.** Two seconds after a deletion of all references, an upload without a visibility gets 409, "stores this blob privately under another reference". One node has missed the deletion, and one replays records.
- **Cause.** `lookUpDefaultVisibility` decides by the rule of reads, for which `f + 1` fresh shards suffice. That rule may lag a deletion by 60 s, and the refusal of a write may not.
- **Remedy, not tried.** Refuse only after a quorum has voted, and no vote shows a removal of that record. The tombstone of a failed deletion must then cause neither a publication nor a lasting 503.
  By the code, an addition without a visibility has the same cause.
- **Test.** `TestUploadWithoutAVisibilityIgnoresADeletedPrivateReference` is an expected failure.
