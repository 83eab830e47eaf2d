# Third test of the tombstone floor (model-tested)

It covers the fixes of bugs 6300 to 6303, and the phase that failed in the [second test](tombstone-floor-loss.md). No saved pair was erased, and no deleted blob was served.
The failed phase was [bug 6550](../bugs/bug-6550-deferred-heartbeats-refuse-reads.md), which does not depend on the floor.

## Losses and archives

| Where | Schedule | Result |
|---|---|---|
| Simulation, seeds 2902001 to 2902160 | 4, 7, 16 or 64 shards. Some or all owners of one partition are stopped or emptied, once or twice, between rotations. Their disks return in random order. | Every pair of those disks stayed indexed or was archived. 105 seeds wrote archives: 63 with 16 or 64 shards, 63 after two losses, and 38 while other blobs stayed readable. |
| Simulation, 24 seeds | A segment of the returning disk is damaged or missing. | The node syncs. |
| `TestRandomFaultsWithFloor`, seeds 2902301 to 2902360 | No loss | No round recorded a loss after the first epoch. **16 seeds archived records of era 0,** as the limits say, and none a later one. |
| Processes, once each | Every process loses its disk. The cluster is restored from a backup that precedes the blobs, or starts anew. The disks return after the retention. | `--output` extracts all 20 blobs. |
| Processes, once | 1,500 blobs, 12 of them lean with 5 to 16 MiB. Each disk has 105 MiB of pairs, a reserve of 51 MiB, and 30 to 500 MiB free. Two nodes are killed 3 and 12 times while they archive. | `--restore` restores all 1,500. |

A kill can repeat an archive: the node with 12 kills wrote 229 MiB. The one with 3 kills and 45 MiB free then waited, and finished once it had 30 MiB more. Its log names the lack of space, and `status` only `disk_old` and `read_only`.

One replacement of the tests of bug 6120 had accepted any status but 200, and a later release of the saved pair. It has the original assertions again.

## `f_owners_pause_in_handover`

Each run repeats only that phase, with `--tombstone-retention 2m`. The first two runs were ended during their last phase.

| Version, seed | Cores | Phases; after the first floor | With refused reads | Slowest 404 of a read from the epoch's first 1.2 s, ms |
|---|---|---|---|---|
| 4a1828db, 2901002 | 10 reserved | 15; 5 | 0 | 241 |
| d74b435e, 2901002 | 10 reserved | 11; 3 | 0 | 485 |
| 4a1828db, 2902001 | Shared, load 60 to 380 | 11; 5 | 6, three of them before the floor | |
| With the fix, 2901002 | 10 reserved | 13; 0 | 1 | 248 |
| With the fix, 2902010 | 10 reserved | 7; 7 | 0 | 346 |

So the fix of bug 6124 holds on reserved cores. **Wrong guess: mere starvation.** Nearly every failure had about 20 refusals at any load, which indicated a timer. On two cores, both older versions failed with the default retention too.

For the fix, 4a1828db and the fixed build ran one phase at the same time on the same four shared cores, with seeds 2902002 to 2902009:

| | Refusals in the epoch's first 2 s |
|---|---|
| Before | 6, 17, 25, 0, 17, 14, 14, 40 |
| After | 0, 12, 0, 0, 0, 3, 6, 0 |

In several of those runs, processes stalled for over 1 s, and both builds also refused later requests.

**The failure with the fix has another cause.** Two reads of another owner's private blob got 503, 3 s into the epoch, while the addition of a public reference to it took 5.2 s.
Its intent forbids the 404, and it probably waited for a new owner's pair. The limits allow both waits, but the phase does not. This was not reproduced.
