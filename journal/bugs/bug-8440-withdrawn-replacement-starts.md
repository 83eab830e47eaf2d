# Bug 8440: a withdrawn rotation that had replaced another started anyway

- **Found by** a tester of [bug 6144](bug-6144-timed-out-rotate-may-start.md), at 65b0d966, with the script `check-control-withdrawn-rotation-starts`.
- **Symptom.** An interrupted `rotate --notice 1h` is still announced. A second `rotate` fails for lack of nodes with "the rotation will not start", and moves its 64 slots as soon as they return.
- **Cause.** The second request replaces the mode, fraction and notice of the pending rotation, which keeps both request IDs. `withdrawRotation` removed only its own ID.
- **Fix.** The withdrawal of the last request cancels the rotation. A caller that still waits for the replaced one gets an error.
- **Test.** `TestWithdrawalCancelsARotationThatHasReplacedAnother`, `TestWithdrawalOfAReplacedRotationKeepsItsReplacement`. The script passes.
- **Cost.** The replaced rotation does not return.
