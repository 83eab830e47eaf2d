# Bug 338 (open)

With over `f` shards down, a controller restart makes `at-risk`, `block` and `token revoke` fail.

**Found by** the model tester `admin` at 253fbd9. The cause is from reading the code.

- Promises: O34 (it fails only "if a partition has no synced index in reach"); runbook GimbalUnavailable step 4. Also A8 and A10: docs/promises.md states this limit only for new epochs.
- Trigger: 3 of 7 nodes are down (more than f), and the controller restarts on its intact disk.
- Got: all three exit 1 with "it has not heard from two thirds of the nodes". So does `backup` (once). The blob is still served with 200, and `status` answers.
- Repeats: 2 of 2. Control (no restart): all exit 0, and the blob gets 451.
- Cause: `Client.GetCommittee` (internal/control/client.go) uses `GetBackup` (recovery.go), which requires `getReadyTerm`. So does `ChangePolicy` (policy.go).
- Suggested fix: give `at-risk` the stored committee of a stalled leader, as heartbeat.go does for gateways, with a warning. Refusing policy changes before recovery is safe; document it.
