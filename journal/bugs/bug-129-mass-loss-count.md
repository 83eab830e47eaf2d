# Bug 129: mass loss count

- **Found by** the model tester `scale`, with `scale-mass-loss-reported-as-none`.
- **Symptom.** `lost_blob_count` stayed 0.
- **Cause.** A pair beyond the queue's limit invalidated the scan, which suppressed the report.
- **Fix.** Such lost pairs are counted per scan, and losses are reported in any scan state.
- **Test.** TestLostPairIsReportedWhileTheQueueIsFull.
- **Cost.** Beyond the limit, a pair counts as lost after one attempt.
