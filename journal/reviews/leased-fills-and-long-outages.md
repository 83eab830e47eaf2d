# Leased fills, cache aging, pacing and long outages

A test of ae5a767f as a user, on real processes under `gimbal-lab up`. Every body was compared with the upload. Unless stated, the cluster had 10 nodes with one shard each,
each case ran once, and the machine's load was 50 to 300 on 32 cores. It found one bug, [6570](../bugs/bug-6570-slow-peer-is-not-probed.md), which only costs time.

## Takedowns

Four gateways and an edge read 460 blobs over links of 20 Mbit/s, with memory and disk caches. Each process first read a third of the blobs at a random time, so fills also followed deletions.
In each run two gateways and a node were paused for 8 to 40 s, and a gateway was killed and restarted. Of the 280 deleted blobs, 80 kept a private reference.

| Further condition | Fills; copies | Latest 200 after a 204 |
|---|---|---|
| Three rotations | 2,622; 1,764 | 21 s |
| The controller paused for 110 s | 2,618; 1,768 | 24 s |
| A cluster of 81d8f49 with two new gateways, no edge and two rotations (two runs) | 985 and 1,721; 252 and 270, at the new ones | 24 and 22 s |

No read that began after an expiry or after `gimbal block` had returned got 200. No private blob reached another reader, and no live blob got 404. At a load of 300, two refusals of the first mixed run
took over 1 s. Its repetition on reserved cores had no refusal.

Results with leases, from fills and copies, were also left in the caches while 300 blobs were deleted with three nodes paused. Then either 27 epochs passed while one gateway was paused, or the controller was killed and the
seven nodes that had the tombstones were killed and restarted. From 58 s on, every read of those blobs got 404.

## Cache aging

One gateway with 64 MiB read working sets of 54 MiB in turn: blobs of 3 MiB, 100 KiB and 9 MiB, and a crowd of 120 MiB. A new set of large blobs had at least 76% hits from 3 s on, and only hits from 6 s on. Small blobs
after large ones had 97% from 9 s on.

## An outage of 100 s

Five of ten nodes were killed in one run and paused in another. Two gateways and an edge had caches of 4 MiB.

| Request | Answer |
|---|---|
| Public and private blobs, and a stream of 14 MiB | 200, without exception |
| A private site's token, also after an extension | 200, except one 503 at the edge with paused nodes |
| That token after its files' references were deleted | 503 after 0.8 s, never 200 |
| A deleted blob, or a private one without a token | 503, never 200 |
| PUT and DELETE | 503; a PUT after 10 s |
| `health`; `/readyz` | `writes_unavailable`; 200 |

That is what the [promises](../../docs/promises.md#what-works-during-a-failure) say. Stale nodes are by design, since no sync can complete. The load on the machine hid any effect on the median.

## Pacing and backlogs

These ran with 16 nodes and 64 shards.

- **Saturated cores.** The cluster and a closed loop of 24 reads shared 2 cores. Fifteen nodes each missed 25 writes, and the repair ended after 113 s. A reshuffle of a tenth, with one node paused for its first 25 s,
  ended 25 s after that. Up to 3% of the further reads got 503, and the slowest took 1.2 s, while other programs used the same cores.
- **Backlogs,** on reserved cores with links of 20 Mbit/s. Bursts of 20 to 28 reads of up to 3 MiB all succeeded beside up to two paused nodes and a dead one, within 0.6 s. Bursts of 60 got only 200 or `overloaded`, within 802 ms.
  The same run at a load of 300 had 6 refusals in the small bursts, and 3 `unavailable` and statuses of up to 1.6 s in the large ones.

**Not tested:** lying nodes, network partitions, running streams, and a rotation during the outage.
