# Bug 349: a long `list` failed in a rolling restart

**Found by** a model, as a lead. The model that fixed it reproduced it on real processes.

**Symptom.** With a slow reader of its output, `list` ended after 1,610 of 4,000 blobs, although only one of four nodes was ever down.

**Cause.** A node that had failed once was never asked again. `at-risk` had the same mistake, and counted that node's pairs as absent for the rest of its run.

**Fix.** `list` asks the failed nodes again when a partition lacks its quorum. `at-risk` skips a failed node for 10 s.

**Test.** `TestListingOutlastsARollingRestart` and `TestRiskSurveyCountsANodeThatHasReturned` fail before and pass after. The real run then listed all 4,000.

**Cost and limits.** In an outage, `list` fails one round of timeouts later. A paused node costs `at-risk` 5 s in every 15.
