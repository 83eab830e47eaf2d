# Bug 309: a crash loop deposes the leader

**Found by** the model testers `operator` and `rotation`, with `operator-crash-loop-deposes-leader`, `rotation-controller-restart-loop`.

**Symptom.** Leadership changed 83 times in one run, and no node was evicted. With the fix, that run has one term.

**Cause.** A starting member requested a leadership transfer before it knew that it could run.

**Fix.** It first binds its Raft port and allocates the space that etcd needs. For other causes, consecutive crashes within 20 s of a rejoin delay the next one by 4, 16 and then 64 s, only while the others have a leader.

**Test.** `TestMemberThatCannotStartLeavesTheLeaderAlone`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** A rejoin needs 24 MiB of free space.

**Second fix.** The backoff first counted only crashes within 5 s, and each term restarted the eviction timeout, so a slower loop still stopped evictions. The checkpoint now holds how long each owner has been failed, saved every 10 s, and a new leader continues from that. Terms of 20 s suffice for it. Storing the start time of the failure was rejected: a night without controllers would evict a zone that boots a minute late. `TestLeaderChangesDoNotRestartTheEvictionTimeout` and `TestControllerThatKeepsCrashingAfterItsRejoinBacksOff` fail without it.

**Cost.** A checkpoint every 10 s while an owner's eviction timeout runs. Each start of a controller still changes the leader once.
