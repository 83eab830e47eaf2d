# Bug 192: the fix of bug 3036 let a node erase a partial copy after a rollback

- **Found by** the model tester `erase`, with `erase-stale-unfinished-key-erases-partial-copy`. No release had it.
- **Symptom.** Nodes were killed during an upload and rolled back to 253fbd9, where the upload was repeated. They were upgraded while a copy of its segment was half complete. 4 of 4 nodes removed the file, and the confirmed blob got 503.
- **Cause.** 253fbd9 kept key `w` and reused the segment's number, so the confirmed pair matched the stale key. The guard relied on the lost pair's generation, which the salvage overwrites.
- **Fix.** Key `w` is removed, which undoes the fixes of [bug 3036](bug-3036-killed-upload-blocks-own-repair.md) and [bug 3049](bug-3049-second-restart-keeps-killed-upload.md).
- **Test.** The script passes after the undo. It has no Go test, since no code reads the key any more.
- **Cost.** A killed upload takes the space for its own repair again: [bug 3033](bug-3033-kept-pair-blocks-own-repair.md).
