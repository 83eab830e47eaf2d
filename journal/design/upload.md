# Sending an upload

## Problem

A blob expands 4.4 times, and every node needs a part of every 4 MiB group. One encoding serves all nodes only if they move
in step, yet the certificate must not wait for a slow one, and memory must stay bounded for any size and concurrency.

## Options

Only the last was built.

| Option | Drawback |
|---|---|
| Spool the encoded pairs, and let each node read at its own pace | 4.4 times the disk writes and space. |
| One window for all, and drop whoever falls out of it | Jitter leaves up to a third of every large blob to repair, and the next failure loses the quorum. |
| Each node pulls from a cache of encoded groups | Concurrent uploads thrash it, up to one encoding per node. |
| Nodes within four groups of each other share an encoding; those behind get their own later | Extra encodings for slow nodes. |

Each shard's bytes are a separate buffer, so a slow node holds only its own. Once a quorum has stored a group, what is still
in flight moves to a second budget, of which a node may take no more than remains free. So stalled nodes neither block new
uploads nor crowd out nodes that are merely late.

## Measurements

One blob of 2 GB through curl on `gimbal up --cache-bytes 0`, on tmpfs and 18 cores of a busy machine, three runs:

| | Time, s | MB/s | Peak memory above idle, MiB |
|---|---|---|---|
| PUT | 7.4, 7.0, 6.8 | 270, 287, 295 | 191, 243, 209 |
| GET (the second of two) | 1.3, 1.2, 1.2 | 1,510, 1,675, 1,654 | 82, 84, 85 |

Each of the 477 groups was encoded once for sending. On 14 cores at a load average above 600 the nodes drifted apart: 1,519
and 1,847 encodings, and 11.5 and 12.9 s. The gateway's profile is 37% system calls, 28% hashing and 18% encoding.

## What went wrong

- **Pooling every buffer.** With 64 concurrent uploads of 0.2 to 6 MB the gateway peaked at 1,268 MiB, although its budgets
  were 176 MiB: partial groups have arbitrary sizes, and the pool kept a budget's worth in each size class. Pooling only
  full groups, with budgets of 144 MiB, gave 522 MiB.
- **Garbage doubled the buffers.** The 2 GB PUT took 261 and 276 MiB more with `GOGC=100`. Gateways now use 40.
- **A straggler budget of 48 MiB** abandoned 125 of 3,200 transfers on the overloaded machine, against 31 with 64 MiB.
- **Refusing the newest background write** at the limit of 1,024 would let one slow node's backlog cut off the last third of
  every later upload. The oldest is ended instead.

## Nodes behind the quorum

A write returns at `2f + 1` shards, so a closed loop ran at the pace of the faster nodes, and the rest went to repair: 9,190 abandoned
transfers in 15,300 uploads on 24 machines ([lab-method.md](../benchmarks/lab-method.md)). Repair costs a slow node more than the transfer, and it
starts within seconds, so even a transfer that is merely late is done twice.

| Option | Outcome |
|---|---|
| Hold each response for a multiple of its time to the quorum | Not built. Once the loop slows down, that time falls to the unloaded latency, and the hold with it. |
| Wait for the straggler budget, with a timeout | Not built. A node that is ten times slower frees room often enough to set everyone's pace. |
| Pause on the age of the oldest call | Not built. The age keeps rising during the pause. |
| **Pause all writes before their next group while a node needs more than 1 s to drain, or the budget fills** | Chosen. |

Pauses spend a credit, which quorums earn at three times the time that they take. The waiting writes continue together, so that time
stays the loaded one. When the credit runs out, the node with the longest queue is excluded for 30 s. A node that has completed nothing
for 5 s is never awaited.

`gimbal-lab up --link-mbit`, 16 nodes, one gateway, a closed loop of curl, one run each. *Missing* is the pairs that the impaired nodes
still lacked 3 s after the last upload.

| Links, Mbit/s | Uploads | Without pauses: time, abandoned, missing | With pauses |
|---|---|---|---|
| 40; three at 20 | 800 of 200 KB | 44.9 s, 701, 1,796; 110 MB repaired | 54.4 s, 0, 0; 11 MB repaired |
| 40; three at 20 (*) | 1,200 of 200 KB | 21.4 s, 1,043, 11,480 | 39.8 s, 0, 0 |
| 100; three at 50 (*) | 60 of 12 MB | 21.9 s, 76, 401 | 34.9 s, 0, 0 |
| 40; five at 4 (*) | 800 of 200 KB | 13.7 s, 2,916, 11,473; p99 416 ms | 17.7 s, 2,570, 10,062; p99 1,268 ms |
| 40; five stopped (*) | 800 of 200 KB | 15.0 s, 1,730, 14,993 | 15.8 s with no pause, 1,580, 13,902 |

(*) On a busy machine, and with the gateway's uplink scheduler bypassed for writes in both columns. With it, uploads use 25 to 30% of
these links, in `40aec3d` too, and five slow links hold them to 3.5 a second. The cause is the lab: without `cluster.router_hop`, a packet in the
receiver's queue still counts as the sender's backlog.

The cost is in the fourth row: an exclusion is preceded by a pause of about a second. With even links, pauses took 0 to 2.9 s of 16 to 18 s,
because the nodes' credit rates drift apart. The run on 24 machines was not repeated.

- **A credit of at most 1 s** did nothing for 12 MB blobs on links where one group takes seconds: 31 abandoned transfers against 32. It now
  covers three times the last group.
- **Retrying every failed transfer at once** encoded 800 blobs 1,870 times with five nodes stopped. A retry that the quorum does not need
  now waits for a second: 800.

## CPU

`gimbal up --standby 0` on tmpfs, an otherwise idle machine of 32 AMD EPYC cores, `curl -Z`, and the CPU time of the gateway and all nodes.
`5f90ee3` and the tree of `0526e2e` (apart from later work on other packages) alternated three times.

| Nodes | Uploads, at once | `5f90ee3` | After |
|---|---|---|---|
| 100 | 200 KB, 16 | 111, 94, 108 ms | 78, 78, 78 ms |
| 100 | 200 KB private, 16 | 145, 123, 133 ms | 93, 92, 92 ms |
| 100 | 1 MB, 16 | 192, 149, 156 ms | 132, 148, 130 ms |
| 16 | 200 KB, 16 | 36, 34, 35 ms | 30, 28, 30 ms |
| 16 | 1 MB, 16 | 84, 77, 75 ms | 73, 67, 70 ms |
| 16 | 24 MB, 8 | 54, 32, 32 s/GB | 33, 31, 33 s/GB |
| 16 | 2 GB, 1 | 242, 251, 239 MB/s; 208, 213, 204 MiB more | 254, 250, 240 MB/s; 202, 201, 216 MiB more |
| 16 | One content of 24 MB under 200 references, 200 | | slowest 3.4, 3.6, 3.1 s; sent once |

| Change, at 200 KB on 100 nodes | Gain by itself |
|---|---|
| The transfer carries the lookup | 15%: 92, 110 and 92 ms without it. Storing a blob of up to 1 MiB again now sends it again. |
| No fsync of the index before the commit | None measurable on tmpfs: 78, 91 and 81 ms without it. It removes one of three fsyncs; a real disk was not measured. Built in `df25cb3` and reverted, since it showed no gain. |
| Replies are handled in batches, and not verified after the certificate | Within the noise of 8 virtual cores: 140, 135 and 139 ms against 157, 123 and 137. Those steps were a quarter of the gateway's profile. |
| Followers wait for the holders' votes, and reuse the metadata | The last row above, on 8 virtual cores, one run: from 33 s, 78 failures and 5,209 encodings to 6 s, none and 6. |

Estimated limits: a small upload needs 128 signature checks, 64 signatures and 128 calls, about 12 ms on 100 nodes. A large one hashes 9.8
times its size, and encrypts, sends, receives, decrypts and writes 4.4 times, about 8 s/GB. Both are far away:

- At 200 KB, request handlers are 36% of a node's profile. Most of the rest is waking an idle process, as in `sysmon` (15%) and the scheduler (10%).
- At 24 MB, a third of a node's time is the write to tmpfs, and an eighth is hashing. On the gateway, sending is 32% and the two encodings 25%.
  The second encoding is about 5% of the total and the spool of a small body under 1%, so both remain.
