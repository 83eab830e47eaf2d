# Bug 368: the founder of an etcd generation left it after the first election

**Found by** a model, as a lead. The model that fixed it reproduced it with embedded etcd members in a test.

**Symptom.** With two of five controllers paused, the founder stopped its member just after the other two had joined and a leader was elected. That ended the majority.

**Cause.** A paused member makes each survey last 1 s. The founder combined answers from before the election, when too few members ran, with its own state from after it.

**Fix.** It reads its own state before the survey, and stays if it knows a leader afterwards.

**Test.** `TestFounderStaysInAGenerationThatElectsDuringItsSurvey` failed 4 of 4 runs without the fix, and passed 5 of 5 with it.

**Cost.** None.
