# Bug 8441: a fourth zone that could not copy gained and lost its slots without end

- **Found by** a tester of [bug 7700](bug-7700-returned-zone-stays-unused.md), at 65b0d966, with the script `check-control-fourth-zone-settles` and `DROP_SIZE=5000`.
- **Symptom.** The only node of a fourth zone loses its large packets. With no schedule and `--eviction-timeout 40s`, 11 epochs start in 2 minutes, and each cycle leaves 2 spare shards of 5 for a while.
- **Cause.** The node's probes fail only while it copies. So it is eligible again after each reversal, and `ProposeRepair` relieved the overloaded zone after one more settling time.
- **Fix.** Each reversal quadruples the time for which that node must be eligible before such an epoch, up to 256 settling times. The count is forgotten after twice that time, and by a new leader.
- **Test.** `TestNodeWhoseHandoversAreReversedGetsSlotsAfterLongerDelays`. The script has 4 such epochs instead of 11.
- **Cost.** A zone that fails during its handover and returns waits 4 minutes instead of 1 by default. A rotation or `nodes activate` gives it slots at once.
