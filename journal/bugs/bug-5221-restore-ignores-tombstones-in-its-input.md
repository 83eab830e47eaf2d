# Bug 5221: `import --restore` revived blobs whose tombstones were in its input

- **Found by** a model tester: the first cause on the programs, and the second in the code.
- **Symptom.** Given a stale data directory and a current one with a damaged manifest, it reported the second as failed, and restored 7 of 7 deleted blobs from the first.
- **Causes.** The restore continued with the indexes that opened. And an index left out every record of a blob whose upload its node had missed, also the tombstones.
- **Fix.** It restores nothing unless every index opens, and always lists tombstones.
- **Tests.** `TestForgottenNodesGiveTheirDataBack`, `TestClosedIndexListsOnlyTheTombstonesOfAnUnacknowledgedBlob`.
