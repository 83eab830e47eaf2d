# Bug 158: a source that was being removed was revoked while its mount was empty

- **Found by** the model tester `mount`, with `mount-removed-source-revoked-unreleased`. The fix of bug 371 was incomplete.
- **Symptom.** Three of four slots moved, and their sources were being removed. They ran on empty mounts for 20 s and were revoked. On their real disks they were refused, so all 8 blobs stayed 503.
- **Cause.** A damaged source was dropped once the owner was complete, which includes an owner that reports its pairs as lost. Empty sources cause exactly that report.
- **Fix.** The controllers record the slots whose owner has reported every pair (`ConfirmedSlots`), and the sources that an epoch dropped from other slots (`UnconfirmedSlots`). A node that is being removed stays a member while it has an unconfirmed slot. `status` names it. If the disk is gone, stop the node and run `nodes declare-lost`.
- **Tests.** `TestRemovedSourceOnAnEmptyMountStaysWhileABlobIsLost`, `TestDeclaredLossEndsTheRemovalOfASourceOnAnEmptyDisk` and the script fail without the fix and pass with it.
- **Cost.** Such a removal also waits if the blob was lost for another reason. The checkpoint has two more optional fields, which a leader of an earlier release drops.
- **Failed attempt.** Keeping every such source, as `draining`, broke `TestLostBlobKeepsItsOwnersCatchingUpButBlocksNoHandover`: the drain of a node with a replaced disk never ended. A source that is only drained is not revoked, and offers its pairs when its disk returns.
- **A first version** kept only a source that reported damage or was down. One that restarted on the same empty disk forgot the damage, and was revoked. `TestRemovedSourceThatRestartsOnItsEmptyMountStays` fails with that version.
- **A second version** released the source while the owner restarted and so reported no loss, as the model tester `renewal` found. The owner must now report its slot complete. `TestRemovedSourceStaysWhileTheOwnerOfItsLostBlobRestarts` fails with that version.
- **A third version** kept the node as a source, and so missed one that an epoch had dropped before `nodes remove`. `TestSourceThatIsRemovedAfterItsReleaseOnAnEmptyMountRestoresItsBlob` fails with that version, which also caused bugs 380 and 463. `TestBlockedRemovalSurvivesAControllerRestart` guards the record.
- **Rejected.** A record in the source's identity directory would not cover nodes of an earlier release, or a source that is down.
