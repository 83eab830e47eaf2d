# Bug 432: a weight of 0 was not reversible

**Found by** the model tester `admin` at 253fbd9.

**Symptom.** `weigh n0 --weight 100 --wait` after a weight of 0 gave n0 no slot. Enrolling again changed 0 to 100.

**Cause.** The planner keeps only current owners serving, and `approve` took 0 for unset.

**Fix.** Raising a weight from 0 activates the node, unless it is drained, quarantined or lost. `approve` keeps a member's weight of 0.

**Test.** `TestRaisingAWeightFromZeroGivesSlots` and `TestEnrollingAgainKeepsAWeightOfZero` fail without the fix and pass with it.

**Cost.** A standby node whose weight goes to 0 and back is activated too.
