# Bug 8773: a slow removal of a node succeeds but reports an unknown name (open)

- **Found by** a tester of [bug 8765](bug-8765-repeated-revocation-denies-the-node.md), at b582b2d4, with `verify-last-slow-removal`.
- **Symptom.** The serving nodes pause during `nodes remove` of a standby node. It is removed, but the command fails with `node "n9" is not a member`. All five pauses of 5.025 to 5.125 s caused that, and none of the seven others.
- **Cause.** The epoch starts in the 100 ms between an attempt's timeout and its repetition. `queueChange` accepts a non-member only together with its revocation.
- **Not tried.** Also accepting a name in the committee's revocations.
- **Expected failure.** `TestRepeatedRemovalAcceptsAnUnregisteredNode`.
