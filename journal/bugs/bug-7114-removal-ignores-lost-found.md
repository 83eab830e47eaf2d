# Bug 7114: a removal ended while the node had the only pairs in `lost+found/`

- **Found by** a tester, at 5ebfcd10, as a lead without a script.
- **Symptom.** `nodes remove --wait` succeeded for a node that had archived its pairs. Its flag `lost_found` vanished with it, so the operator would wipe the disk.
- **Cause.** The release had ended, and the removal asked nothing else.
- **Fix.** A running node with such files stays a member, with `is_removal_blocked`.
- **Test.** `TestRemovalWaitsUntilLostFoundIsEmpty`.
- **Cost.** The operator must empty that directory, or stop the node.
