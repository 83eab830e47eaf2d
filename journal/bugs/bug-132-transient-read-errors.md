# Bug 132: transient read errors

- **Found by** the model tester `disk`, with `disk-transient-read-errors-erase-pairs`.
- **Symptom.** 15 s of EIO erased all segments.
- **Cause.** The probe read from the page cache, and a dropped pair became garbage at once.
- **Fix.** The probe is direct. An unreadable pair keeps its bytes and is retried until it is replaced or unneeded.
- **Test.** TestPairsSurviveTransientReadErrors.
- **Cost.** A segment that is still unreadable at a restart keeps its unindexed bytes, and is retried only at each start.
