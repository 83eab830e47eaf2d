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

Not resolved:

- The check with seed 5781, at a machine load of 300 to 400, did not recover in 2 minutes: one node lacked 13 pairs of one slot, and logged nothing. The pacer's floor would explain it, but no metric was saved.
- At that floor of 64 KB/s a decode is admitted every 65 s, so a node restores 3 KB/s and claims expire after 30 s. That costs duplicate decodes and no data. Blobs at risk skip the pacer. This is arithmetic.
- A conversion to lean on a full disk proceeds in bursts, each of which fills the disk again. The retry delay no longer grows while they convert pairs, which shortened one run from 62 to 18 s.
- Abandoned lean blobs were examined only in the code.
