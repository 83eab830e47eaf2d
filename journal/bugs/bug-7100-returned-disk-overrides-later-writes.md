# Bug 7100: a disk that returned after `declare-lost` overrode later writes

- **Found by** a tester, at d74b435e, with `floor-returned-disk-deletes-later-upload`.
- **Symptom.** All nodes ran on empty disks and were declared lost. One real disk returned. 4 of 4 blobs saved since got 404, and 4 of 4 private ones were public.
- **Cause.** Ranks began again at the era's base, below those on the lost disks.
- **Fix.** The epoch of the declaration starts an era, and a running node learns of the declaration only once it has that epoch. See [the design](../design/loss-history.md).
- **Tests.** `TestReturningDiskOverridesNoWriteThatFollowedTheLoss`, `TestDeletionThatGets404OutranksTheRecordOfALostDisk`, `TestRepeatedLossesDoNotMoveTheFloorPastTheMarkers`. The script passes.
- **Cost.** One era ends early, so the tombstones of that time are kept up to a seventh less long. Running nodes resume one epoch change later.
- **Remainder.** [Bug 7112](bug-7112-record-ahead-of-its-era.md).
