# Bug 397: controllers of two releases elected no leader beside a hung one

- **Found by** the model tester `quorum`, with `quorum-mixed-hung-follower-blocks-election`.
- **Symptom.** With one upgraded controller, one of 253fbd9 and one whose fsync hung, a restart of the first left no leader for 100 s.
- **Cause.** The second fix of bug 308 counted the hung member towards a majority of its release, and waited for that majority's election.
- **Fix.** After 4 s without that election, the upgraded member joins the generation of the earlier release.
- **Test.** `TestMemberJoinsAnEarlierReleaseIfAMajorityWithoutItElectsNoLeader` and the script fail without the fix and pass with it.
- **Cost.** The script had a leader after 6 s. The member joins without its log, so a commit that only it and the hung member held must come from the nodes.
