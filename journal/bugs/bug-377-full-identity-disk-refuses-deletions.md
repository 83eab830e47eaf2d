# Bug 377: a node whose identity is on its full disk refuses deletions

- **Found by** the model tester `mount`, with `mount-full-disk-refuses-deletions`. The fix of bug 150 caused it.
- **Symptom.** With two of four disks full, and `identity/` beside `data/`, every DELETE got 503 and no byte was freed.
- **Cause.** Every acknowledgement replaces the copy of the counters, and the temporary file needs a free block. Earlier full-disk tests filled only the data disk.
- **Fix.** After `ENOSPC` or `EDQUOT` the node overwrites the copy in place. The copy now has 8 bytes for each integer, so its size is always 41 bytes, and 253fbd9 still
  decodes it as CBOR. A copy written by 253fbd9 is first padded with zeros, within its block. No acknowledgement skips the copy, so bugs 133 and 150 stay fixed.
- **Test.** TestCountersAdvanceOnAFullIdentityDisk, TestShortestEncodedCopyThatMustGrowAdvancesOnAFullIdentityDisk, TestCountersAdvanceOnAFullCopyOnWriteDisk. The script gets 204 and frees every segment byte on tmpfs and ext4.
- **Cost.** On a full disk only, safety under power loss assumes that the write of one sector is atomic. After a power loss between padding and overwrite, 253fbd9 cannot read the copy until this release has run once more.
- **Copy-on-write.** If the overwrite needs a block too, the node removes one of the reserve files of bug 379. Deletions got 204 on a full btrfs. That does not help if `identity/` is on another full copy-on-write file system than the store.
- **Rejected.** Two checksummed slots: 253fbd9 cannot decode them, and would ignore them in a second file. A reserve file alone: the program that fills the disk can take its block at any step.
  Exempting deletions from the step: a snapshot would restore deleted blobs and pass for current.
