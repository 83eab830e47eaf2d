# Bug 334: a reused name got the former node's store counter

**Found by** the model tester `admin` at 253fbd9.

**Symptom.** A controller that merged an old checkpoint marked the intact disk of the new n0 as old. With `f` other shards down, writes got 503.

**Cause.** Store counters are keyed by name, and were sent before recovery.

**Fix.** A node gets no counter from a state that precedes its certificate's enrollment epoch. A merge drops the counters of nodes that were revoked after the epoch of those counters, and a removal drops its node's. Other nodes still get theirs before recovery.

**Test.** `TestReusedNameGetsNoStoreCounterOfTheFormerNode` fails without the fix and passes with it.

**Cost.** A controller that is rolled back to before a node's enrollment cannot detect a rollback of that machine until it has the newer checkpoint.
