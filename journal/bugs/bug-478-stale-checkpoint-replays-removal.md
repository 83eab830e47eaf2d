# Bug 478: recovery from an old checkpoint repeated a cancelled removal

- **Found by** a model fixer, who reproduced a tester's lead on real processes with `control-stale-checkpoint-replays-removal`. The model tester `quorum` found the same after a restore, with `quorum-restore-repeats-removal`.
- **Symptom.** After the controller and the witnesses lost their disks, a serving node was removed, although `nodes activate` had cancelled that.
- **Cause.** A node that is no witness can keep its first checkpoint. The fix of bug 161 drops that checkpoint's pending changes, but its drains and removals were kept.
- **Fix.** If a committee is later than a state's reserved epoch, a merge drops that state's rotation, its remainder and the drains of nodes that own slots. Its other removals become drains.
- **Test.** `TestOldCheckpointRepeatsNoCancelledRemoval` and the script fail without the fix and pass with it.
- **Cost.** After such a loss, unfinished requests must be repeated. If the reserved epoch is still the latest, its requests are kept, because intact witnesses can hold the same checkpoint; a cancellation that only the lost disks held is then lost.
