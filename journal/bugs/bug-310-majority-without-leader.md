# Bug 310: a majority with an empty disk elects no leader

**Found by** the model tester `operator`, with `operator-majority-without-leader`.

**Symptom.** Two of three controllers had no leader for 90 s. With the fix, one led after 16 s.

**Cause.** The member with a log waited for the unreachable one, and the empty member for a leader.

**Fix.** A reachable majority in which too few members have a log discards its logs after `resetDelay`.

**Test.** `TestMajorityWithAWipedMemberElectsALeader`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** The state then comes from the witnesses, so a change that no node or gateway had received is lost.
