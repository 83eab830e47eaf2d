# Bug 7704 (open): a scheduled rotation discards the rest of a split reshuffle

- **Found by** a tester, at d74b435e, with the script `control-schedule-drops-split-rotation`.
- **Symptom.** A scheduled rotation starts during the first handover of `rotate --mode reshuffle --fraction 1 --wait`. Only 70 of 256 slots move, and the command exits with 0.
- **Cause.** `planEpoch` yields only to a remainder of `ModeReplace`.
- **Possible fix.** Yield to the remainder of a reshuffle too, or keep it.
- **Test.** `TestSplitReshuffleSurvivesAScheduledRotation`, an expected failure. It passed with a trial fix.
