# Bug 115: unopenable segment

- **Found by** the model tester `store`, with `store-unopenable-segment-not-repaired`.
- **Symptom.** Nothing was repaired after 70 s.
- **Cause.** Only ENOENT dropped a pair.
- **Fix.** Any error of one file on a working disk makes its pairs unreadable and starts their repair.
- **Test.** TestScrubReportsThePairsOfAnUnopenableSegment.
- **Cost.** One disk probe per failed open.
