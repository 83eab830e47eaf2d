# Bug 438: `list` and `at-risk` judged expiry by single clocks

**Found by** a model tester, as a lead from reading the code. It was not reproduced on real processes.

**Symptom.** With the operator's clock ahead, `list` would omit stored blobs. With one node's clock behind, `at-risk` would call an expired blob unreadable.

**Cause.** `list` used the local clock, and each node filtered its holdings by its own.

**Fix.** Both commands take the median clock of partition 0's shards, and `at-risk` sends that time to the holders.

**Test.** `TestHoldingsExpireByTheCallersClock` fails without the fix and passes with it. `TestNodeClockIgnoresTheLocalClockAndOneWrongNode` covers the median.

**Cost.** One round of lookups, which takes 5 s if over `f` shards are paused. A node of an earlier release still uses its own clock.
