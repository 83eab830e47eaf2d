# Three suspected faults of the store

The model tester `store` found these by reading the code. Each was shown by a unit test, and none on the programs, so they have no bug number.

| Fault | Fix | Test | Cost |
|---|---|---|---|
| An index rebuild skipped the full length of an aborted copy, and so missed the intact pairs that followed it. `disk-salvage-skips-intact-pairs` never hit the short window. | After a pair that fails its verification, the search continues at the next byte. | TestSalvageFindsThePairsAfterAnAbortedCopy | A rebuild also scans the bytes of damaged pairs. |
| The scrub's pauses alone took a week on a full node, and its rate was fixed at the start of a pass. | The rate aims at six days, counts the least cost of a pair and the time of reads, and rises as the store grows. | TestScrubPassTakesLessThanAWeek covers the rate only. | A sixth more scrub reads on a full node, by calculation. |
| A segment that had become full kept its descriptor until it was read. | It enters the descriptor cache when its last user releases it. | TestFullSegmentsDoNotKeepTheirDescriptors | None known. |
