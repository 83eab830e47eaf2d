# Bug 369: slow surveys left controllers without a leader, or without their state

**Found by** a model, whose run of the `etcdstore` tests failed with `-race` on two busy cores. Five to ten copies of those tests on two cores reproduced failures.

**Symptom.** Three controllers elected no leader. Or two on empty disks founded a generation without the state of the third, which left the recovery to the witnesses.

**Cause.** Each survey made a new TLS connection, and discarded a handshake that took over 1 s. One such timeout also made a member count as absent when a generation was founded, or its seed selected.

**Fix.** Surveys reuse connections. While no reachable member has a seed, one whose surveys time out is awaited for 5 s.

**Test.** `TestSurveyReachesAPeerWhoseHandshakeExceedsItsTimeout` and `TestWipedMajorityAwaitsAMemberWhoseSurveyTimesOut` fail without the fix and pass with it. `TestMemberSurvivesAWipeWhileItRuns` had a race of its own: it removed the directory while the member created its last files, and now waits for those.

With `-race -parallel 6` and five copies on two cores, 2 of 90 tests failed before, and 0 of 330 after. With ten copies, which leaves a member about 1% of a core, 121 of 178 failed before, and 90 of 154 with the reuse alone; that load was not repeated.

**Cost.** Controllers without any state start up to 5 s later beside a paused or cut-off one.
