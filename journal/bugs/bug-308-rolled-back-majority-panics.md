# Bug 308: a rolled-back majority of controllers panicked

**Found by** the model tester `service`, with `service-rolled-back-majority-panics`.

**Symptom.** Two of three controllers returned on snapshots and elected a leader while the third was paused. When it resumed, both exited with `panic: need non-empty snapshot`, and again at each start.

**Cause.** A member resumed its stored log whenever no leader answered. The third then acknowledged a commit index beyond the new leader's log.

**Fix.** With several controllers, no member resumes its log. It extracts the last state with a private `ForceNewCluster` server, after marking every entry committed, and stores it as a seed. A majority founds a generation with a new cluster ID, and its first leader stores the seed with the highest (generation, term, index). The absent member is refused, and rejoins. A generation that cannot elect a leader now also passes on its state, which it used to discard.

**Test.** `TestControllersRecoverAfterAMajorityIsRolledBack` and `TestRestartedMajorityLeavesItsGeneration` fail without the fix and pass with it, as does the script. `TestNewGenerationTakesTheLatestValueOfAMajority` guards the transfer of the state. `TestWipedMajorityStartsAnEmptyStore` became `TestWipedMajorityStartsFromTheRemainingValue`.

**Cost.** Regaining a lost majority takes a few seconds longer, and needs space for a copy of the log. A first leader of an earlier release ignores the seeds and recovers from the nodes.

**A first version** never resumed a log. In random restarts of a cluster that mixed it with 253fbd9, 4 of 5 runs stalled: the earlier release resumed its log and waited for a vote while the third controller was paused. So a member still resumes beside such a peer, and the bug remains until all controllers are upgraded.

**A second fix.** With one of the two rolled-back controllers on 253fbd9, both still crashed at every start. A member now resumes only if neither release has a reachable majority. After the crash all three are reachable, so on real processes the upgraded one ran after one restart, and all 22 blocks remained. `TestMemberDoesNotResumeItsLogIfOneReleaseHasAMajority` fails before and passes after. 88 random restarts and pauses of mixed clusters each ended with a leader within 15 s.

**Open remainder.** If both rolled-back controllers run 253fbd9, they elect and crash without any code of this release. If one does, both crash once. While a member is absent, 253fbd9 leaves its generation only for another one that has a leader, which needs its vote. So the upgraded member either votes in the old generation or leaves a majority without a leader. It cannot tell a rollback from an ordinary restart, and claiming a leader falsely would make 253fbd9 discard a log that may be the only reachable copy of a commit. `TestRolledBackMajorityWithAnEarlierReleaseDoesNotCrash` is the expected failure. With only the paused controller on 253fbd9, the script passes.

**Rejected.** Comparing commit indexes in the survey is too late, because Raft messages flow as soon as the paused member resumes. Discarding the log after a panic still crashes, and misses logs that diverge without one.

**Failed attempt at the remainder.** A prototype let the upgraded member vote in the old generation, read the state linearizably, and store it as a seed. It then claimed to lead a new generation, so that 253fbd9 discarded its log and joined. On real processes, with one rolled-back controller of each release:

| The third controller resumes | Runs | Result |
|---|---|---|
| 15 s after the election | 2 | No crash, and all 20 blocks remained. Without the prototype, both crashed. |
| 1 s after it | 2 | The 253fbd9 member crashed in both runs, and the upgraded one in one. |

The interval cannot be closed: the seed needs the election, and 253fbd9 consults its peers only after 3 s without a leader. The upgraded member was also outside a quorum for 10 s, which every ordinary restart of a mixed majority would pay. If 253fbd9 won the second election, it would ignore the seed, the only copy of queued changes; in four ordinary restarts it did not win. The prototype would trade a crash that loses nothing for that risk, so it was dropped.

**End.** Controllers older than 81d8f49 no longer run beside current ones. No member of several resumes its log, and one that reports no seeds is logged and counts toward no majority (`TestMemberOlderThan81d8f49IsNoPartOfAMajority`). The expected failure and the four tests of mixed majorities went with that code.
