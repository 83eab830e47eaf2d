# Bug 3014: a standby node refuses its own disk at the upgrade

- **Found by** the model tester `restore`, with `restore-upgrade-refuses-own-disk`. The fix of bug 405 caused it.
- **Symptom.** A standby node of 40aec3d was upgraded in a notice period, and exited because its directory had another node's slots.
- **Cause.** It had copied those slots early. No stored document shows the announcement.
- **Fix.** The comparison of slots is skipped for a node that owns none in the stored committee.
- **Test.** The last case of `TestUnboundDirectoryWithoutAnAcceptanceBelongsToTheOwnerOfItsSlots`.
- **Cost.** A standby that is started on another node's directory of format 1 without an acceptance binds it, as in 253fbd9. That is [bug 4006](bug-4006-standby-binds-foreign-disk.md).
