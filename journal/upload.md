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

Uploads that saturate the cluster still run at the speed of the quorum, so the slowest nodes miss writes and repair follows.
