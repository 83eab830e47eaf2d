# Bug 7704: a scheduled rotation discards the rest of a split reshuffle

- **Found by** a tester, at d74b435e, with the script `control-schedule-drops-split-rotation`.
- **Symptom.** A scheduled rotation starts during the first handover of `rotate --mode reshuffle --fraction 1 --wait`. Only 70 of 256 slots move, and the command exits with 0.
- **Cause.** `planEpoch` yields only to a remainder of `ModeReplace`.
- **Fix.** The schedule yields to the remainder of any rotation, under the limit of [bug 7703](bug-7703-broken-link-stops-rotations.md).
- **Test.** `TestSplitReshuffleSurvivesAScheduledRotation`. The script moves 256 of 256 slots.
- **Cost.** None.
