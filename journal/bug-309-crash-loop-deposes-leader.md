# Bug 309: a crash loop deposes the leader

**Found by** the model testers `operator` and `rotation`, with `operator-crash-loop-deposes-leader`, `rotation-controller-restart-loop`.

**Symptom.** Leadership changed 83 times in one run, and no node was evicted. With the fix, that run has one term.

**Cause.** A starting member requested a leadership transfer before it knew that it could run.

**Fix.** It first binds its Raft port and allocates the space that etcd needs. For other causes, consecutive crashes within 5 s of a rejoin delay the next one by 4, 16, up to 1,024 s, only while the others have a leader. No test covers that backoff.

**Test.** `TestMemberThatCannotStartLeavesTheLeaderAlone`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** A rejoin needs 24 MiB of free space.

**Limit.** A member that runs for over 5 s before each crash still causes one transfer per start, and each new term restarts the eviction timeout.
