# A test of the lifted limits

All runs used real processes on one 32-core machine with a load average of 150 to 330. It found bugs 6140 to 6145, all fixed.

| Tried | Result |
|---|---|
| `TestClusterWith4096PartitionsRotatesAndRestarts` on two busy cores | 3 of 5 runs failed; none of 12 after the fix of bug 6140. |
| The planner with 4,096 partitions, 4 to 1,000 nodes, and six kinds of request | Bugs 6140 and 6141. The slowest plan now takes 4.3 CPU seconds: draining a quarter of 130 nodes. |
| The fault check with 4,096 partitions and 8 probes: full for 120 s, and lean for 240 s after the fixes up to bug 6144 | No violation in 16,429 requests of the first, or in the second. The first often got no status within 3 s. |
| 4,096 partitions: uploads, both rotations, `list`, `at-risk`, `backup`, lean, a wiped node, a wiped controller, a restart | Every read was right. Deletions reached the edge within 13 s. Profiles showed bug 6142. |
| 200,000 blocked IDs: leaders killed and paused, a controller 40 commits behind, all controllers wiped, stale gateways and edges, `restore` | No block was lost. The slowest took 5.8 s, with a paused leader. |
| The same with a limit on the file size of gateways, an edge or nodes | Every block acted within 1 s. Bug 6143. |
| `check --upgrade-from` 81d8f49, controllers first and gateways first | No violation |
| Two random upgrade orders with 19,900 blocked IDs, and a block and a deletion at each step, from the old and the new command in turn | The list stayed exact. Deletions took up to 15 s. |
| An announced reshuffle of every slot, with 4,096 partitions | Bug 6145 |

Not tested: a distant edge that uses leases with 4,096 partitions, a `restore` with that many, and real clusters near the limits on nodes and gateways.

Still slow: `at-risk` surveys one partition at a time, and took 9 to 17 s for 4,096. `rotate` plans several times within a call of 12 s, so a very large one can time out on a busy controller, and then still starts.

**Open:** with 256 shards and 4,096 partitions, `rotate --mode reshuffle --fraction 1 --notice 25s` kept the leader planning for about 45 s, in `swapSlots`, which sorts a partition's shards for each swap.
Meanwhile a block failed with "it is not the leader", and its repetition succeeded. That epoch's start was not awaited. Its announcement, with a full blocklist, may exceed the 16 MiB of the state.
