# Second test of the tombstone floor (model-tested)

It covers the open findings of the [first test](tombstone-floor-code.md), and the fixes of bugs 6120 to 6124. It found bugs 6300 to 6304. The fixes of the first four have had no other tester.

## The models

`go test ./test/models -run Floor -v -large` runs both. `floor_loss.go` has four honest nodes that may all lose their disks, one detached disk, one archive, and replays into an index that is catching up.
Its final rules pass in 989,366 states with 3 eras, 6,152,352 with 4, and 7,302,978 with 3 and a second reference. `floor.go` passes a restore with a deletion in 76,971.

| Weakened rule | From | Steps | Result |
|---|---|---|---|
| A catch-up erases what the others lack | Bug 6300 | 7 | A saved pair is erased. |
| A release does | Bug 6120 | 6 | The same |
| A round does not take over the loss epoch | Bug 6303 | 10 | The same |
| Only a round without any index records a loss | Bug 6303 | 9 | The same |
| Every removed record is set aside | Bug 6303 | 7 | A deleted pair stays without a loss. |
| The last marker survives a replay | Bug 6300 | 15 | Revival |
| An archive of any age is restored | Bug 6300 | 13 | Revival |
| An import ignores the marker's epoch | Bug 6122 | 20 | Revival |
| A successor is accepted before its check | Bug 6121 | 5 | Loss |
| An import succeeds on a quorum | Review, 3 | 3 | Loss |
| An old record merges after the verification | Review, 4 | 13 | Revival |

The models have no leases, preconditions, writer keys, expiry of an unnamed reference, gateways' committees or time. So the review's rows 1, 2, 6 and 10 and bugs 6123, 6124 and 6302 have only their tests in the simulation.

## Real processes and the simulation

Each schedule ran once on `gimbal up --shards 4 --partitions 8 --tombstone-retention 2m`. No blob was lost or revived.

| Schedule | Result |
|---|---|
| Four empty disks are declared lost. The real ones return one at a time, or two at once. Or four stopped nodes are declared lost and return. | `import --restore` of the archives restores all 31 blobs. |
| The same, after the controller and the gateway were emptied and restored | The same |
| All four real disks return at once, and are declared lost | They serve their blobs, and write no archive. |
| A snapshot, or one lost node, returns after the retention | It removes the deleted blob, and writes no archive. |
| An import beside four rotations | Every blob is restored. |
| A restore into an earlier era, beside an edge that kept its disk. After the retention, the former disks are imported again, and then started. | The edge serves, and a blob that was deleted in between stays deleted. |

| Run, on 32 shared cores | Load | Result |
|---|---|---|
| `check --tombstone-retention 2m --seed 2901001 --duration 8m` | 230 to 920 | Passed: 50,710 requests, up to the floor's era 15 |
| The same with seed 2901002, for 6 minutes | 170 to 250 | No violation in 46,118 requests. `f_owners_pause_in_handover` failed: 22 reads that began within 540 ms of the phase's start got 503. |
| That phase repeatedly, seed 2901003 | 31 to 380 | The first 11 passed, of which about two followed the first floor. The next three failed, at a load above 300. |
| Simulation, seeds 2901001 to 2901400 | | Seed 2901038 found bug 6304, which is open. |

The first test saw that phase fail at such a load without the floor too. **So the fix of bug 6124 is still not confirmed on real processes.** That needs idle cores past the first floor.
