# Bug 8200: a split eviction continues after the last node of a zone has returned

- **Found by** `TestScheduleKeepsThePlacementUnderRandomEvents`, in 8 of 300 seeds.
- **Symptom.** The only node of one of four zones is evicted over two epochs, and returns between them. The second epoch takes its last slots, and gives another zone up to 16 shards with `f` = 10.
- **Cause.** The remainder's `Leave` removes a node whether or not it is available again, so `findSpreadingStandby` did not consider it.
- **Fix.** An available node that only a remainder removes may supply the fourth host or zone, and then stays.
- **Test.** Seeds 65 and 94 of that test. All 300 seeds pass.
- **Cost.** None.
