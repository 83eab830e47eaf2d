# Bug 6200: `simulate --mutation` reports a timeout as an undetected mutation

- **Status:** fixed.
- **Found by** `.ci/run` at a load average of 300: "the mutation early-release was not detected".
- **Cause.** None of seeds 1 to 20 detects that mutation, so `simulate` ran all directed tests. They take 5.5 minutes of CPU time, those of handover and release come late,
  and the process is killed after 5 minutes. Its error was discarded. Conversely, a seed that timed out counted as a detection.
- **Wrong guess:** that the pacing of handover or the tombstone floor had blinded a checker. [The same seeds and as many directed tests](../design/simulation.md#mutations) fail before and after them.
- **Fix.** A timeout has its own error and is no detection. CI names one directed test for each mutation that few seeds reach.
- **Test.** `TestSourceKeepsAPairThatItsOwnerDoesNotConfirm` fails under the mutation.
