# Bug 3002: an index compaction uses up the reserve

- **Found by** the model tester `window`, with `window-compaction-drains-reserve`.
- **Symptom.** At its ninth restart on a full disk a node lost its whole reserve, and then acknowledged no deletion.
- **Cause.** Each start adds a sublevel to level 0. At 10 a compaction began whatever the free space, because Pebble blocks commits at 12.
- **Fix.** An index that opens with less than 128 MiB free has no limit on sublevels, so its compactions wait for space.
- **Test.** TestRestartsOnAFullDiskStartNoCompaction.
- **Cost.** Until its next start, such a node does not hold back writes for compactions, and its lookups may read more tables.
