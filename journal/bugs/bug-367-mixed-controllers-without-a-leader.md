# Bug 367: a controller of 253fbd9 and an upgraded one elected no leader

**Found by** the model tester `rollout`, with `rollout-mixed-controllers-no-leader`. It came with the fix of bug 308.

**Symptom.** Two upgraded controllers founded a generation while the third was down. One of them failed, and the third returned on 253fbd9. Nobody led for 120 s.

**Cause.** The earlier release keeps its generation while a member is absent. The upgraded controller converted its log, and waited for a second member without one.

**Fix.** If the upgraded controllers in reach are no majority, one that has a seed joins the leaderless generation of the earlier release.

**Test.** `TestMemberJoinsTheOlderGenerationOfAnEarlierRelease` fails without the fix and passes with it. The script then had a leader after 7 s.

**Cost.** That leader starts from its older state, and recovers the rest from the witnesses.
