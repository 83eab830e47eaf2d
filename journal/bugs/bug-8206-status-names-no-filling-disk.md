# Bug 8206: `status` does not name the node of GimbalDiskFilling

- **Found by** a tester, at d74b435e.
- **Symptom.** The alert is pending at 88%, but neither it nor `status` names a node.
- **Cause.** Only a full disk had a warning.
- **Fix.** `gimbal status` prints a warning with the nodes above the threshold of the alert, by the same formula. `--json` has each node's `free_bytes` and `total_bytes`.
- **Test.** `TestStatusSeparatesUncheckedSlotsAndNamesFillingDisks`.
- **Cost.** None.
