# Disks from before a loss or a restore

After `declare-lost` of more than `f` shards, or a restore, the cluster goes on without some of its past. Ranks, eras, revisions and policy versions then began again below the lost ones.
So whatever returned won every comparison: bugs 7100 to 7102. The indexes that had started empty also counted as witnesses: bugs 6300, 7104 and 7110.

## Rules

The committee has a `LossState`, so every process sees the same losses. A program of d74b435e ignores it.

| Rule | Code |
|---|---|
| A declaration is a *loss* if it names a running node, or leaves over `f` shards of a partition lost. Its epoch is the *loss epoch*, and starts an era. | `control/era.go`, `control/loss.go` |
| A running node learns of its declaration only after it reports that epoch, so it acknowledges nothing in the earlier era. | `control/store_counter.go` |
| A restore or a new start is a loss and a *skip*: the epoch, the revision and the policy's version jump to the time, and the committee lists the epoch with its era. | `control/state_editor.go` |
| A checkpoint or a store counter from before the latest skip is ignored, the leader's own too. | `control/state_editor.go` |
| A node whose committee precedes a skip and has reached its era refuses all later committees, and closes its store. Owners merge no offer from before a skip. | `committee/loss.go`, `node/lost_history.go` |
| No lack of a record from before the loss epoch, or of its pairs, is evidence. It is archived before its removal, never abandoned, and never `deleted` to an import because another reference is. | `MayHaveLost`, `PrecedesLoss` |
| A record from after a loss replaces a higher one from before it. No write continues a generation across a loss. | `blob/losses.go` |
| The epochs before `FirstTrackedEpoch` may have had a loss. A leader of d74b435e drops the state, so the next one starts an epoch that sets it again, and lists a skip that `MinEpoch` shows. | `control/era.go` |

Every record that may return therefore ranks below the base of the later writes, or reaches the cluster only through an import, which compares epochs.

The era of a loss cannot wait for every holder's marker, since they may need the declaration to sync. Seven of them in a row, as from a loop over dead nodes, would put every intact marker below the floor, which
nothing repairs. So at most five start until the holders are next seen synced. Further losses only raise the loss epoch. The [order of the merges](../bugs/bug-7112-record-ahead-of-its-era.md) protects the writes after those.

## Options

| Option | Judgement |
|---|---|
| Each index keeps a loss epoch, and polls spread it (73fc41e6) | Removed. A liar could raise it, the controllers and the importer could not see it, and it forgot the losses of d74b435e (bug 7105). It was chosen because a declared node seemed needed for the epoch. The witnesses store a checkpoint without an index, so it is not. |
| After a restore, jump above every era that time allows | An era can last 17 s, so a backup of 8 days would use 40,000 of 699,000 eras. It would also put the surviving markers below the floor. |
| Refuse every record whose epoch was skipped | An import must restore those, and cannot sign them again. |
| A node that refuses the committee moves its store to `lost+found/` and starts empty | It saves the operator one step, but the node would take slots on a disk that is still full. |
| Sign no era above the previous one plus 1 | The lost checkpoint would still move the era, in eight quick epochs. |
| Order the merge by epoch | A slow upload has a later epoch than the tombstone that replaces it. |

## The models

`go test ./test/models -run 'Floor|History' -v` prints each counterexample. `floor_history.go` has one reference, one detached disk, one backup, 5 eras and 3 losses. Its final rules pass in 948,409 states.

| Weakened rule | Steps |
|---|---|
| A loss starts no era | 6 |
| A restore starts no era | 6 |
| A node refuses only an era below its own, as in d74b435e | 7 |
| The committee keeps one skip | 8 |
| A rank continues in the next era, and merges ignore the losses ([bug 7112](../bugs/bug-7112-record-ahead-of-its-era.md)) | 10 |

`floor_loss.go` now takes the loss epoch from the committee, and passes in 357,638 states with 3 eras and 2,379,206 with 4. The controllers' state is in no model.

Of the ten [changes that the floor's code made](tombstone-floor.md#what-the-code-changed), the model had two. It has five more:

| Change | Result |
|---|---|
| Lists cover no epoch before the floor's era | Passes in 487,722 states. Without it, a revival in 10 steps. |
| A first upload with an expiry reserves the base | Passes in 311,796 states with 2 eras, and fails in 9 steps without it. **With 3 eras it fails too:** [bug 7113](../bugs/bug-7113-lease-of-an-old-failed-upload.md). |
| An old precondition is never missed | Checked in every search. Without it, a revival in 9 steps. |
| A permanent record precedes the end of S3's first checkpoint | `floor_checkpoint.go` passes in 28,151 states. Without it, an outdated catalog is accepted in 5 steps, and in 4 if a checkpoint is named before it is stored ([bug 7526](../bugs/bug-7526-s3-catalog-with-unstored-checkpoint.md)). |
| The collector follows the marker, and admission the higher of the marker and the committee | `floor_marker.go` passes in 3,780 states. With either following only the committee, a revival in 9 steps. |

The other three are not modelled. A listing's rule is that of a lookup there, and the schedule of the scans has no safety property. The expired unnamed reference needs time.

## Limits that stay

- **A lying node can replay the records of a lost, later era.** Its refusal of the committee is what keeps them out.
- **A write without content can certify a damaged blob** (bug 116). A verification after the response was not built. It cannot change the certificate, and every extension, S3 copy and ACL change would read all pairs of its blob.
