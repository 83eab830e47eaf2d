# Bug 405: a node claims another node's disk at the upgrade

- **Found by** the model tester `operator`, with `operator-node-claims-other-nodes-disk`.
- **Symptom.** n2 ran on n1's directory of format 1 and bound it, and n1 then refused its own disk.
- **Cause.** Only the file `acceptance` named the owner, and a rebuilt disk has none.
- **Fix.** Without an acceptance, the node reads the index without writing, and compares the stored slots with the stored committee. It refuses the directory if none is its own, or if another node holds them all.
- **Test.** TestUnboundDirectoryWithoutAnAcceptanceBelongsToTheOwnerOfItsSlots.
- **Cost.** One more scan of the index at the first start after format 1. A node that has only pairs of slots it has lost is refused too, and needs an empty directory. A directory without pairs or acceptance is accepted.
- **Regression.** [Bug 3014](bug-3014-standby-refuses-own-disk.md).
