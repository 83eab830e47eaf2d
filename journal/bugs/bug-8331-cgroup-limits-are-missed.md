# Bug 8331: a changed CPU quota and `memory.high` are ignored

- **Found by** a design review, at d74b435e, by reading.
- **Symptom.** Not run on a real cgroup. After a container's CPU quota is raised, the pacer and the admission see saturated cores until a restart. Under `MemoryHigh=`, a process sizes its caches for more memory than it can use without stalling.
- **Cause.** `cpuquota.GetOwn` read the quota once, although Go follows changes. `memlimit.FromCgroup` reads only `memory.max`.
- **Fix.** The quota is read again each second. The available memory is at most the lowest `memory.high`, read at the start. Both use the new package `cgroup`.
- **Cost.** A few file reads a second. A change of the quota makes one sample of the utilization wrong. With version 1 of cgroups, the idle time still needs `cpuacct` mounted with `cpu`.
- **Test.** `TestQuotaFollowsAChange` and `TestThrottleLimitIsTheLowestOfTheCgroups`, on files that imitate the kernel's.
