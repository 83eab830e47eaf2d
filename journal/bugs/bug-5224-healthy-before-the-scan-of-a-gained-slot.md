# Bug 5224: `status` was `healthy` before a restarted node had scanned its index

- **Found by** a model tester, who restarted a node without its segments and polled `gimbal status`.
- **Symptom.** In 6 of 14 restarts, it was `healthy` for a moment while the node had no pair.
- **Cause.** A node reported only the slots that it is the voter of as unscanned. It is no voter in epoch 1, or in the epoch in which it gains a slot.
- **Fix.** It reports the slots whose accepted owner it is. The same run then gave 0 of 14.
- **Test.** `TestAcceptedSlotIsUnscannedAfterARestart`.
