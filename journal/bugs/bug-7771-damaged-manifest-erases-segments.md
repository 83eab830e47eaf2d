# Bug 7771: a damaged last record of the index's manifest made the node delete its segments

- **Found by** a tester of [bug 7610](bug-7610-removed-manifest-marker-erases-segments.md), with `third-store-truncated-manifest`. d74b435e has it too.
- **Symptom.** Four nodes were upgraded from 81d8f49 and stopped. Each `MANIFEST` then lost its last byte or record, or had its last bit inverted. 25 s after the start, no file held any of the 12 blobs,
  in 6 of 6 runs. With an intact or empty manifest the files held all 12, as they did without an upgrade.
- **Cause.** Pebble takes an invalid record for a torn write. It deleted the table that the record had added, and replayed the later log, which passed for a current index as in bug 7610.
- **Fix.** If the directory has more tables than the manifest, the store compares the manifest's last sequence number with the first one in the oldest log. A gap means that a durable record is lost,
  since Pebble removes a log only after one. The index is then set aside with its tables, and rebuilt from the segments. Its records are still lost.
- **Rejected by reading.** Requiring the log that the manifest names as the oldest unflushed one: after an Open, Pebble names a number that no log has. An invalid record alone also follows a power loss.
- **Tests.** `TestSegmentsSurviveTheLossOfTheLastManifestRecord`. The script now finds all 12 blobs after each of the three faults. `TestCrashLeavesNoManifestGap` checks the disk
  after a crash at every write of flushes, compactions and starts, and `third-store-killed-flush` kills real nodes there. Neither finds a gap.
- **Cost.** One more read-only Open per start, which replays no log.
- **Limit.** By the code, the gap is missed if the oldest log is empty, or is an obsolete one that Pebble keeps for reuse. That was not tried.
