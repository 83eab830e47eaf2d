# Bug 5901: saturated cores hold handover and repair at 64 KB/s

- **Found by** `gimbal-lab check --seed 5962 --layout full --large-upload-period 3s` on three shared cores, which did not recover within 2 minutes.
- **Cause.** The pacer's target is at most 10 ms, and saturated cores exceed it whatever the work does. So the rate stayed at its minimum until halfway to the committee's deadline.
- **Fix.** After 10 s the minimum doubles every 5 s, up to 256 KB/s per thread. A burst still gets all the cores, and from the deadline on the work yields none, as before.
- **Test.** `TestBackgroundWorkKeepsItsMinimumRateUntilItIsOverdue`, which used to require 64 KB/s for a whole minute.
