# Bug 3025: an active node with only early copies refuses its own disk at the upgrade

- **Found by** the model tester `operator`, with `operator-active-node-refuses-own-disk`. The fix of bug 405 caused it, and that of [bug 3014](bug-3014-standby-refuses-own-disk.md) left this case.
- **Symptom.** A node of 40aec3d ran on a replaced disk, owned only slots of empty partitions, and was upgraded in a notice period. It exited at every start, because its directory had another node's slots.
- **Cause.** Only a node without slots was allowed to have nothing but early copies.
- **Fix.** So is one whose partitions all have the synced marker and no pair in that directory.
- **Test.** `TestOwnerOfEmptyPartitionsAcceptsItsEarlyCopies`.
- **Cost.** Such a node also accepts another node's directory in which that holds ([bug 4006](bug-4006-standby-binds-foreign-disk.md)). A standby scans its index once more at the upgrade.
