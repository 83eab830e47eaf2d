# Bug 7962: a new owner loses a slot that fits, after its disk was briefly full

- **Found by** a tester of the fix of bug 7713, which caused it, with the script `test-handover-retried-pair-reports-full-disk`.
- **Symptom.** A new owner's disk is full for 5 s, and then has room for 1.3 times the pair. The node gets the flag `disk_full` during the retry, and the handover is undone.
- **Cause.** `LacksSpace` compared the whole size of a refused pair with the space that its written part had left.
- **Fix.** The refusal is forgotten when an attempt starts with room for the pair. Another failure records it again.
- **Test.** `TestNewOwnerKeepsItsSlotOnceARefusedPairFits`.
- **Cost.** None.
