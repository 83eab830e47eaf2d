# Bug 138: `at-risk` kept its first committee

**Found by** the model tester `admin` at 253fbd9.

**Symptom.** An `at-risk` that blocked on its output during `rotate --fraction 0.75` called 195 of 300 readable blobs unreadable.

**Cause.** The survey ignored the epoch of the replies, so released sources counted as empty and new owners were never asked.

**Fix.** On a reply of a newer epoch, the survey fetches that node's signed committee and repeats the partition. It fails after 8 attempts. In a partition with sources it counts twice, since a pair can move between the replies of its owner and its source.

**Test.** `TestSurveyAsksTheOwnersOfANewerEpoch` fails without the epoch check and passes with it.

**Cost.** A second listing of each partition that has both sources and blobs at risk.
