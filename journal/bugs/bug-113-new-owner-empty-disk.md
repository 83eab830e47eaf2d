# A new owner on an empty disk did not count as failed

- **Found by:** model tester `rotation`.
- **Symptom:** With every owner on an empty disk, `spare_shard_count` was 21.
- **Cause:** The verdict excused any unsynced new owner.
- **Fix:** An empty or old disk fails an owner, voter or source at once.
- **Test:** `TestNewOwnerOnAReplacedDiskFailsWithoutGracePeriod`.
- **Cost and limits:** None known.
