# Bug 5224: `status` was `healthy` before a restarted node had scanned its index

- **Found by** a model tester, who restarted a node without its segments and polled `gimbal status`.
- **Symptom.** In 6 of 14 restarts, it was `healthy` for a moment while the node had no pair.
- **Cause.** A node reported only the slots that it is the voter of as unscanned. It is no voter in epoch 1, or in the epoch in which it gains a slot.
- **Fix.** It reports the slots whose accepted owner it is. The same run then gave 0 of 14.
- **Test.** `TestAcceptedSlotIsUnscannedAfterARestart`.
- **Since then** the tail has been [traced](../design/delegated-misses.md), and two full-size runs had ratios of 1.45 and 1.64. The expected failure's command passed once. A third seed has not been run, and
  [a deep shortage of cores](../design/edge-shared-delays.md#retries-on-starved-cores) still fails most reads.
