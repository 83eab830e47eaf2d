# Review of the lean layout (model-tested)

All runs used real processes on one shared machine, with the gateways' caches off, and compared the bytes of every read.

| Attempt | Result |
|---|---|
| Conversion to lean on four full disks of 400 MB | **Lost a blob:** [bug 5780](../bugs/bug-5780-scrub-drops-converted-pairs.md). After the fix no pair was dropped. |
| Conversion to full on those disks | Refused. With `--force` the disks filled, reads worked, and it ended after deletions. |
| Twice ten rounds on 10 shards: one or three switches, then `f` nodes killed and restarted on their own, an old, an empty or a damaged disk, and a rotation, under load | No wrong byte or lost blob. The second run, with the fix and without damage, dropped no pair. |
| 3 of 13 nodes declared lost, with a further kill and two switches during the rebuild | All 64 shards returned, and the standby nodes joined later. |
| Pairs lost beyond repair | `status` and `at-risk` named them. An import of lean or full pairs, or a new upload, restored them. `import --output` decoded a mixture. |
| Upgrade from 81d8f49, one process at a time, with writes and a rotation | `lean` was refused until the last process. The old data converted in both directions. |
| `gimbal-lab check --layout lean --convert`, seed 5782, 4 minutes | No violation in 28,356 requests and 16 switches. Only 9 of its blobs could be lean. |
| The same with seed 5783 and `--large-upload-period 3s`, 150 s | No violation in 22,299 requests and 13 switches, with 47 such blobs. |
| Reads during a rebuild | [Bug 5781](../bugs/bug-5781-lean-rebuild-delays-reads.md) is fixed, and [bug 5782](../bugs/bug-5782-lean-rebuild-on-busy-cores.md) is open. |
| The check with seed 5781, at a machine load of 300 to 400 | **No recovery in 2 minutes:** probably [bug 5960](../bugs/bug-5960-lean-repair-starves-on-busy-cores.md), but no metric was saved. |

Later runs of `check --large-upload-period 3s`, of 4 or 5 minutes and with 70 to 120 blobs that could be lean. None had a violation. The load of the machine varied from 50 to 250, so the rows of seed 5962 are not a controlled comparison.

| Seed, flags | Build | Recovered |
|---|---|---|
| 5961, lean | Before the fix | yes |
| 5962 on three shared cores, lean; full | Before the fix | **no; no.** In `full` only handovers were late, which is [bug 5901](../bugs/bug-5901-pacer-starves-work.md). |
| The same, lean | With the fix of 5960 | yes |
| 5963 and 5971 with `--convert`, 37 switches; 5967, lean | The same | yes |
| 5962 on three shared cores, lean; full | With both fixes | yes; yes |

The simulation's seeds 596000 to 596500 passed with the fix of 5960, with and without layouts.

Not resolved:

- A conversion to lean on a full disk proceeds in bursts, each of which fills the disk again. The retry delay no longer grows while they convert pairs, which shortened one run from 62 to 18 s.
- Abandoned lean blobs were examined only in the code.
