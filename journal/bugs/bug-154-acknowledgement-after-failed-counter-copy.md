# Bug 154: the first acknowledgement after a failed counter copy took no step

- **Found by** a model, by reading `advanceCounters`. A unit test reproduced it; it was not reproduced on real processes.
- **Symptom.** A snapshot taken while the identity directory was unwritable passed for current, although it lacked the first commit acknowledged afterwards.
- **Cause.** That acknowledgement only completed the failed step, whose value the snapshot already had.
- **Fix.** It completes the failed step, and then takes another if the index has changed since. It cannot skip the completion: a store two steps ahead of its copy would cover another disk's next value.
- **Test.** TestAcknowledgementAfterAFailedCopyAdvancesTheCounters.
- **Cost.** One more step after each period of failed copies.
