# Bug 354: `aws s3 cp` fails on an idle cluster with a slow link

**Found by** the model tester `viewer`, with `viewer-s3-download-fails-on-slow-link`. A regression of the fixes of bugs 501 and 504.

**Symptom.** At 80 and at 200 Mbit/s from the nodes, 4 of 4 downloads of 96 MiB ended with `SlowDown`.

**Cause.** The CLI requests ten ranges of 8 MiB at once, and tries each three times. The gateway refuses each after 0.8 s, and gimbal-s3 passed that on.

**Fix.** It undoes a part of the fix of bug 501. For 10 s after an `overloaded`, gimbal-s3 retries a refused read for 30 s, for at most 128 reads at a time.
Other refusals, as in an outage, are still passed on at once.

**Test.** `TestS3RetriesAReadThatIsRefusedForLoad`.

**Cost.** In overload, those reads are refused late again (`TestS3AnswersAReadPromptlyInOverload`, expected to fail under bug 501).

**Rejected without a trial.** Requesting the first stripe alone. Nodes serve reads in order of admission, so it would wait behind the other ranges and be refused too.

**Replaced.** That guess was wrong if the gateway streams the other ranges. The final fix of bug 501 does so, and removes the retries and their test.
