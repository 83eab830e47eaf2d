# Bug 3010: the leadership kept returning to a controller without a quorum of nodes

- **Found by** a model fixer, who reproduced a lead on real processes.
- **Symptom.** One controller reached three of four nodes and a gateway, and the others only the fourth node and five gateways. The first gave up each term after about 20 s, to one that could start no epoch and reported `reads_unavailable`.
- **Cause.** The rule of bug 311 compared only the numbers of callers, and had no backoff. The way back was the rule of bug 465, which has one.
- **Fix.** A leader yields at once only to a follower that is better by a quorum of witnesses first, and by the number of callers second. It still tries one with more callers, which may reach every process, but with the backoff.
- **Test.** `TestWitnessQuorumOutranksTheCallerCount` fails with the comparison of numbers alone, and passes with the fix. On real processes, the terms of the first controller then lasted 56 and 84 s, and those of the others 6 to 20 s.
- **Cost.** A leader with a quorum yields to a follower with more callers after 30 s instead of 15 s.
- **What remains.** If no controller reaches every process, the leadership still moves, as in bug 465. A follower hears only the processes that cannot reach the leader, so only a term shows whom else it reaches.
