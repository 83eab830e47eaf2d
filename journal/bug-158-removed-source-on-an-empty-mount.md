# Bug 158: a source that was being removed was revoked while its mount was empty

- **Found by** the model tester `mount`, with `mount-removed-source-revoked-unreleased`. The fix of bug 371 was incomplete.
- **Symptom.** Three of four slots moved, and their sources were being removed. They ran on empty mounts for 20 s and were revoked. On their real disks they were refused, so all 8 blobs stayed 503.
- **Cause.** A damaged source was dropped once the owner was complete, which includes an owner that reports its pairs as lost. Empty sources cause exactly that report.
- **Fix.** While the owner reports a lost pair, a source that is being removed stays. `status` names it. If the disk is gone, stop the node and run `nodes declare-lost`.
- **Tests.** `TestRemovedSourceOnAnEmptyMountStaysWhileABlobIsLost`, `TestDeclaredLossEndsTheRemovalOfASourceOnAnEmptyDisk` and the script fail without the fix and pass with it.
- **Cost.** Such a removal also waits if the blob was lost for another reason.
- **Failed attempt.** Keeping every such source, as `draining`, broke `TestLostBlobKeepsItsOwnersCatchingUpButBlocksNoHandover`: the drain of a node with a replaced disk never ended. A source that is only drained is not revoked, and offers its pairs when its disk returns.
- **A first version** kept only a source that reported damage or was down. One that restarted on the same empty disk forgot the damage, and was revoked. `TestRemovedSourceThatRestartsOnItsEmptyMountStays` fails with that version.
- **A second version** released the source while the owner restarted and so reported no loss, as the model tester `renewal` found. The owner must now report its slot complete. `TestRemovedSourceStaysWhileTheOwnerOfItsLostBlobRestarts` fails with that version.
- **Open.** A source that an epoch dropped before `nodes remove` is still revoked, since nothing records its former slots. `TestSourceThatIsRemovedAfterItsReleaseOnAnEmptyMountRestoresItsBlob` is the expected failure. Enrolling it again under its name restores the blobs.
