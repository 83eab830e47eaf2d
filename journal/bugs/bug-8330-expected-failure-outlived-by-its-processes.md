# Bug 8330: an expected failure that timed out could fail the suite

- **Found by** a run of `.ci/run`, at 72f25335.
- **Symptom.** `TestLaunchThroughEdgesKeepsItsLatency` failed after 246 s with "TempDir RemoveAll cleanup: directory not empty".
- **Cause.** The nine cases of `test/latency` ran at once on 32 cores, and seven reached the timeout of 240 s. `knownbug` then killed the child's process group. The lab's processes have their own groups and stop later, so they still wrote while the test removed its directory.
- **Fix.** `knownbug` waits until every descendant has exited. `.ci/run` gives each case the 8 cores that its scale needs.
- **Cost.** None for the product.
- **Test.** `TestMarkedTestFailsOnlyIfItPassesEveryRun`, case "panic with a descendant".
