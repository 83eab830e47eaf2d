# Bug 334 (open)

After a node's name is reused, a recovering controller can mark the new node's intact disk as old. Use new names.

**Found by** the model tester `admin` at 253fbd9. The cause is from reading the code.

- Promises: O27 ("an old backup does no harm"), D3, O26. All faults are within the model.
- Trigger: n0 was removed, and over 30 s later a new node enrolled as n0. The controller starts on an empty disk. An old checkpoint is merged before the running n0 reconnects: by `restore` of an old backup, or, with `REPRO_TRIGGER=standby`, from a standby that connects first. SIGSTOP fixes that order; unforced, it is a race whose frequency was not measured.
- Got: with 2 of 7 shards down (f), n0 has `disk_old`, `missing_data` and `unsynced`, and PUT gets 503 for the 40 s observed.
- Repeats: 2 of 2 with `restore`, 2 of 2 with the standby. Control (same order, no old checkpoint): 201. An earlier script version, which restarted the nodes and had a lower old counter, passed. A run takes about 3 minutes.
- Cause (from the code): `buildStoreReply` (internal/control/store_counter.go:49) answers before `isRecovered`, from the `StoreCounters` that `mergeCheckpoint` took over. They are keyed by name, so the former n0's higher counter reaches `CompareControllerCounter` (internal/store/counters.go), and the store clears its markers. Syncing then needs 2f + 1 other shards.
- Not run: a blob on exactly 2f + 1 shards should be unreadable too (B1), and a rolled-back controller should have the same effect.
- Suggested fix: key the counters by signing key as well as name. Withholding them until recovery would delay the detection of real rollbacks.
