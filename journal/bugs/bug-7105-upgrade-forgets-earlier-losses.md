# Bug 7105: the upgrade erased the blobs that returned nodes kept

- **Found by** a tester, at 5ebfcd10, with `operator-upgrade-erases-blobs-of-lost-nodes`. The fix of bug 6303 caused it.
- **Symptom.** A loss was declared under d74b435e. After the upgrade the returned nodes erased all 32 pairs, without an archive.
- **Cause.** d74b435e records no loss, and only era 0 was assumed to have had one.
- **Fix.** The committee has the first epoch from which losses are recorded. Any earlier record may be lost.
- **Test.** `TestRecordFromBeforeTheTrackingOfLossesMayBeLost`. The script passes.
- **Changed test.** `TestFloorReplayedReferenceIsNotRestorable` relied on the archive of era 0. It now declares a loss first, and keeps its assertions.
- **Cost.** A disk that returns after the retention archives the deleted blobs that were written before the upgrade.
