# Bug 308: a rolled-back majority of controllers panicked

**Found by** the model tester `service`, with `service-rolled-back-majority-panics`.

**Symptom.** Two of three controllers returned on snapshots and elected a leader while the third was paused. When it resumed, both exited with `panic: need non-empty snapshot`, and again at each start.

**Cause.** A member resumed its stored log whenever no leader answered. The third then acknowledged a commit index beyond the new leader's log.

**Fix.** With several controllers, no member resumes its log. It extracts the last state with a private `ForceNewCluster` server, after marking every entry committed, and stores it as a seed. A majority founds a generation with a new cluster ID, and its first leader stores the seed with the highest (generation, term, index). The absent member is refused, and rejoins. A generation that cannot elect a leader now also passes on its state, which it used to discard.

**Test.** `TestControllersRecoverAfterAMajorityIsRolledBack` and `TestRestartedMajorityLeavesItsGeneration` fail without the fix and pass with it, as does the script. `TestNewGenerationTakesTheLatestValueOfAMajority` guards the transfer of the state. `TestWipedMajorityStartsAnEmptyStore` became `TestWipedMajorityStartsFromTheRemainingValue`.

**Cost.** Regaining a lost majority takes a few seconds longer, and needs space for a copy of the log. A first leader of an earlier release ignores the seeds and recovers from the nodes.

**A first version** never resumed a log. In random restarts of a cluster that mixed it with 253fbd9, 4 of 5 runs stalled: the earlier release resumed its log and waited for a vote while the third controller was paused. So a member still resumes beside such a peer, and the bug remains until all controllers are upgraded.

**Rejected.** Comparing commit indexes in the survey is too late, because Raft messages flow as soon as the paused member resumes. Discarding the log after a panic still crashes, and misses logs that diverge without one.
