# Bug 126: an expired cluster cannot enroll

**Found by** the model tester `operator`, with `operator-expired-cluster-cannot-enroll`.

**Symptom.** With most certificates expired, `enroll approve` waited for nodes that could not connect without it.

**Cause.** Every approval needed a recovered leader and a new epoch.

**Fix.** While witnesses are missing, an unchanged member is approved from the stored committee, with its epoch. A stale epoch is safe: every later revocation has a higher one. A read-only gateway can now enroll again with its retired key.

**Test.** `TestMembersEnrollAgainWhileNoNodeCanConnect`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** The first approval waits until the leader has led for 8 s. If the controllers have lost their disks too, a backup must be restored first.
