# Bug 125: `restore` after a total loss

**Found by** the model tester `operator`, with `operator-restore-makes-saved-blobs-unreadable`, `operator-restore-leaves-cluster-unavailable`, `operator-restore-skips-blocks-and-tokens`, `operator-revoke-ineffective-after-restore`.

**Symptom.** After every data directory was lost, `restore` made new blobs unreadable, left the cluster down, skipped the policy or disabled revocations.

**Cause.** The cluster started a second history by itself at epoch 1, and the merge took a higher epoch number for a later state.

**Fix.** A node that has a counter file but no committee reports `disk_empty`. The leader then starts no first epoch before `restore` or `declare-lost`. After either, the epoch jumps to the Unix time. The checkpoint has a random `GenesisID`; `restore` refuses a backup with another one, or one that is ahead of a serving cluster.

**Test.** `TestRestoreAfterTotalLossKeepsThePolicyAndLaterRevocations`, `TestRestoreRefusesABackupAfterTheClusterStartedAnew`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** A total loss needs one operator command. The checkpoint has two more optional fields, which 253fbd9 ignores. A cluster that runs from snapshots refuses a newer backup as a whole.

**Rejected without a trial.** Taking only the policy from such a backup: `restore` would exit 0 without its revocations. If the identity directories are lost too, the second start cannot be detected; only the `GenesisID` check then applies.
