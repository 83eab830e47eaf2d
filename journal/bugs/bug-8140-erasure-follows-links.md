# Bug 8140: the erasure in a set-aside segment wrote through links

- **Found by** a tester of the fixes of [7357](bug-7357-truncated-segment-keeps-deleted-content.md) and [7943](bug-7943-complete-pair-in-a-truncated-segment.md), which caused it, with `test-marks-erasure-follows-links`.
- **Symptom.** Each case had four nodes, two with hard links and two with symbolic links.
  - An operator replaces each segment by a link to its older backup. After 15 s, all four backup files contain only zeros.
  - An operator links a backup into `segments/` under unknown names. After 5 minutes, the pairs of all live blobs are erased in the backup.
  - An operator links each node's own segment into `lost+found/`. After 6 minutes, **20 of 20 saved blobs are lost.** With copies instead of links, none is.
- **Cause.** The store erases a pair in such a file once it has another copy, and took the file for its own. With a link to a listed segment, that copy is the same bytes.
- **Fix.** The store erases nothing in an unlisted segment or in `lost+found/` through a symbolic link, or while the file has another hard link. It also skips a `lost+found` that is a symbolic link.
- **Tests.** `TestErasureInLostFoundFollowsNoLink`, `TestErasureInAnUnlistedSegmentFollowsNoLink`, `TestErasureInLostFoundResumesAfterTheOtherLinkIsRemoved`. All three cases of the script pass.
- **Cost.** Deleted content stays in such a file until the operator deletes it or its other link.
- **Not covered.** A bind mount, and systems other than Linux. A link that is a listed segment is the store's own file, in which deletions are erased.
