# Test of the tombstone floor's code (model-tested)

abc6d55d was tested against its [design](../design/tombstone-floor.md) and the [review](tombstone-floor.md) of that. Most schedules ran twice, with a young and with an old blob, and any difference was examined.
No loss or revival was found within the fault model. Bugs 6120 to 6123 follow a loss beyond it, and bug 6124 cost availability.

## Without a finding

| Where | Schedule |
|---|---|
| Simulation | 21 combinations of empty, old and stopped disks with `declare-lost`, also with slow survivors; three of four lost nodes that return before or after the floor passes them |
| | Retired keys with 80 old records, through a replacement of three nodes and a wipe, also beside a liar; conversion to lean and back; imports during and just before a handover |
| | The controller's clock three days ahead and behind. Each excursion ends one era early. |
| | `TestRandomFaultsWithFloor`, seeds 1 to 130, with the lasting faults |
| Processes | Data of 40aec3d, then 81d8f49, then past the floor under scheduled rotations: repeated deletions beside a legacy reference, extensions, a site, a listing, and a disk from before the upgrade |
| | The runbook for forgotten nodes, from era 11 into a restored cluster; four S3 restores 230 s after the last change, one from a backup of 81d8f49 |

## The two failed checks

| Run, on 32 shared cores | Load | Result |
|---|---|---|
| `check --tombstone-retention 2m --seed 6001 --duration 10m` | 90 to 350 | Passed: 97,197 requests, up to the floor's era 29. The wiped node that lacked 316 pairs did not recur, so its cause is unknown. |
| `f_owners_pause_in_handover`, 2m | 90 to 330 | 4 of about 28 phases refused up to 8 reads. The one history that was kept matches bug 6124. |
| The same, default retention | 90 to 330 | 0 of 22 |
| The same, baaf5187 | 90 to 330 | 0 of 29 |
| The same, either version | 350 to 550 | Both fail, with up to 229 refusals. |
| The same, 2m, after the fix | 35 to 140 | 2 of 52, with 38 refusals each. Both preceded the first floor, while simulations saturated the cores. The lower load makes this a weak confirmation. |

A deletion that races with another owner's addition, with `f` shards paused and up to 66 ms of delay, also causes a few 503s in the simulation: 26 on baaf5187, 21 in era 0 and 13 in era 1, in 48 seeds each.

## The review's findings

- 1, 2, 4, 6 and 10 are in the code as reasoned, and 5 except for bug 6120: lost shards do not count as lacking, but their successors do.
- 3 overlooked the indexes that are synced before they own a slot (bug 6121).
- 7 left bugs 6122 and 6123. A client that outlives a restored cluster still sends its higher `X-Era`, which counts as recent until the cluster passes it. That matters only for a write delayed by the whole retention.
- 9 costs time only. `gimbal at-risk` does not filter dropped records, so by its code a liar can make it list a deleted blob.

## Changes to tests

- The floor's seeds skipped `runLastingFaults`. They now run it while the era is held.
- The checkers excuse only a record that is old and no longer required, and have gained rules for old records. That is as strict as the new promise.
- `CheckRecords` shows gateways and admins nothing that `ListRecords` does not, and a refutation that they send only makes the node ask a quorum.
