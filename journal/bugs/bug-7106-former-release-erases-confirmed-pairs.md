# Bug 7106: a lost node of d74b435e erased the pairs that upgraded owners confirmed

- **Found by** a tester, at 5ebfcd10, with `operator-old-node-erases-blobs-beside-upgraded-owners`. The fix of bug 6300 caused it.
- **Symptom.** The returned nodes deleted 32 of 32 pairs, the only ones.
- **Cause.** The owner confirmed a pair that it may have lost, and relied on a field that d74b435e ignores.
- **Fix.** An offer names its epoch. The owner confirms no such pair to a source that names none.
- **Test.** `TestOwnerConfirmsALostPairOnlyToASourceThatArchivesIt`.
- **Adapted script.** The era of bug 7100 delays the next epoch, so the lost nodes were still voters, and the script passed without reaching the bug. With a rotation before their return, they delete no pair, and the import restores all 8 blobs.
- **Cost.** Such a node keeps those pairs until it is upgraded, and `status` does not ask for their import before then.
