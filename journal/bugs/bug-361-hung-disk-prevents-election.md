# Bug 361: one controller with a hung disk prevented an election

**Found by** the model tester `election`, with `election-hung-disk-prevents-election`. A regression of the fix of bug 308.

**Symptom.** With fsync hanging on one of three controllers, a restart of another left the two healthy ones without a leader.

**Cause.** A new generation required every reachable member to have converted its log, and only the first reachable member could found it. Neither wait had a timeout.

**Fix.** A majority without logs suffices, since the old generation can no longer commit. It waits 10 s for the others, or 30 s if no majority has a seed, because the remaining log may then be the only copy. The founder's role passes to the next empty member every 10 s. A member joins only a generation that no log or seed shows to have had an election, so a stalled member cannot draw the others back into an old one. Seeds are served from memory.

**Test.** The four cases of `TestMajorityElectsALeaderBesideAStalledMember` fail without the fix and pass with it, as does the script.

**Cost.** Beside a stalled member, an election takes 10 to 30 s longer than with that member stopped; 253fbd9 took a few seconds in all. Each controller keeps its seed in memory.

**Rejected.** A member could report its own hung disk, but that misses bug 362.
