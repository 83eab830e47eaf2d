# Bug 8623: A snapshot with a first checkpoint that lacks a grant is accepted after the retention (open)

- **Found by:** A developer, as the remainder of [bug 8370](bug-8370-s3-snapshot-outlasts-its-marker.md).
- **Symptom:** A new or restored catalog cannot replace its first checkpoint, because the cluster refuses that upload. Content becomes public, the instance stops, and none runs for 7 days.
  An earlier snapshot is then served without `finish-restore`. It acknowledges a withdrawal, but the content stays public by ID until `prune`.
- **Cause:** A first checkpoint has no era, so the catalog cannot tell that the tombstone of its marker may have been dropped.
- **Why it is open:** Two fixes were weighed, and neither was built. A listing for every first checkpoint would delay the first write of each new or restored catalog by a listing of the whole cluster.
  Refusing grants until the replacement would stop the publications of a restored catalog in a full cluster, and all public uploads during the listing that an upgrade from 81d8f49 needs.
- **Test:** `TestSnapshotWithAFirstCheckpointIsOutdatedAfterTheTombstoneOfItsMarkerIsDropped`, an expected failure with a fake gateway.
