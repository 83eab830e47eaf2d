# Bug 8205: `status` calls all slots of a healthy cluster incomplete

- **Found by** a tester, at d74b435e.
- **Symptom.** Right after `nodes remove --wait`, it prints `healthy` beside "16384 of all 16384 slots incomplete".
- **Cause.** A slot counts as incomplete until its owner has checked it in the new epoch.
- **Fix.** The status counts those that show no fault as `unchecked_slot_count`. The command and the status page say that the nodes are checking them.
- **Test.** `TestSlotsOfANewEpochAreUncheckedUnlessTheirOwnerIsDown`, `TestStatusSeparatesUncheckedSlotsAndNamesFillingDisks`.
- **Cost.** None.
