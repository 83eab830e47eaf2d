# Bug 110: stuck recheck

- **Found by** the model tester `store`, with `store-cancelled-rotation-blocks-repair`.
- **Symptom.** Repairs stopped after a cancelled rotation. The script depends on timing, and passed in the one run before the fix.
- **Cause.** `needsRecheck` was never cleared for an undesired slot.
- **Fix.** It is cleared when the pair is requeued.
- **Test.** TestRecheckedPairOfAnUndesiredSlotLeavesTheQueue.
- **Cost.** None measured.
