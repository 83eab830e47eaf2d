# Bug 6303: a lost node that returned after the retention kept deleted blobs

- **Symptom.** One node of four was declared lost. When it returned, it kept the pairs of the blobs that had been deleted meanwhile.
- **Cause.** The fix of bug 6120 could not tell whether the owners had lost their indexes too.
- **Fix.** An index has the last epoch in which a round did without more than `f` shards. The lack of a later record shows its deletion, so its pairs are erased. Earlier ones go to `lost+found/`.
- **Test.** `TestFloorReturningNodeRevivesNoBlobAndErasesIt`.
