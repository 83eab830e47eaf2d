# The gateway's cache

## Problem

A launch needs fresh blobs cached from their first read, in a cache that is already full, while Zipf background traffic and
clips stream through it.

## Policy

A trace simulation of one gateway: 400 MB, 256 KiB stripes, 4,000 background blobs with Zipf 0.7, and then a uniform crowd
on 300 fresh blobs at twice the background's rate. Percent of bytes missed, for three seeds.

| Policy | Background only | First 3,000 reads of the launch | Rest of the launch | Rest, with clips of 50 and 100 MB |
|---|---|---|---|---|
| LRU | 66, 66, 65 | 43, 41, 42 | 37, 36, 37 | 47, 48, 48 |
| otter v2 (W-TinyLFU) | 56, 55, 56 | 55, 57, 54 | 26, 25, 25 | 27, 29, 35 |
| S3-FIFO | 58, 56, 56 | 43, 41, 42 | 25, 24, 25 | 33, 34, 34 |

W-TinyLFU makes a fresh blob outscore old ones first, which costs 13 points exactly when a launch begins. S3-FIFO matches LRU
there and W-TinyLFU afterwards, apart from some loss with clips. Its eviction is also synchronous, so stripe buffers can be
counted and recycled.

On real processes, `launch-churn --scale 0.16 --duration 30s` (seed 1, once each) gave S3-FIFO 36% hits and a cold ratio of
5.3, and LRU 32% and 6.9. Both fail: scaling shrinks the eight caches to 64 MB but not the clips, and shortens the ramp.

## From S3-FIFO to LRFU

`gateways` had a ratio of 8 to 25, and two guesses about its slow gateway had lost ([read-path.md](read-path.md#fills)). The hit rate showed
the real cause: 43%, although two thirds of the reads are the crowd's. A stripe from another gateway had to be read twice within a twentieth of the
cache, so a launch never settled. Fills stayed at 120% of the cluster's capacity, and with the clients' 150% they took 90% of the gateways' links.

A replay of Poisson requests through the real `cache` package, with 60 s of background first, gave these percentages of capacity from the
nodes / between gateways (one seed). *Aging* is the insertions, in capacities, that halve the weight of a use.

| Policy | `gateways`: first 0.5 s | settled | `launch`: first 0.5 s | next 0.5 s | settled |
|---|---|---|---|---|---|
| S3-FIFO with a queue for copies and growing probation | 50 / 126 | 30 / 120 | 79 / 76 | 41 / 63 | 33 / 62 |
| The same without the queue for copies | 52 / 106 | 39 / 74 | 82 / 56 | 53 / 34 | 46 / 31 |
| LRFU, aging 4, behind a growing probation | 52 / 106 | 39 / 63 | 85 / 58 | 65 / 43 | 41 / 25 |
| The same with a fixed probation of 5% | 63 / 119 | 37 / 40 | 106 / 68 | 82 / 54 | 34 / 19 |
| LRFU alone, aging 1.5 | 54 / 105 | 37 / 43 | 86 / 59 | 60 / 39 | 35 / 19 |
| Also half the weight for a copy's first use | 50 / 123 | 37 / 44 | 80 / 74 | 46 / 53 | 34 / 21 |
| **Also aging 32, but 0.25 for an entry that returns** | 48 / 123 | 36 / 43 | 80 / 75 | 43 / 52 | 34 / 21 |

- The growing probation, which had helped S3-FIFO, kept a launch from settling: it took the room of the blobs whose returns made it grow.
- Aging by insertions failed two existing tests, because a scan flushed the cache. Aging by returns forgets only when an eviction proves wrong.
- A score is limited to eight present uses. Otherwise a cache whose entries all had thousands of hits would reject a new blob as many times.
- It costs node bytes: 3 to 6 points in `gateways`, and 25% instead of 15% with 12 gateways, where each now holds the launch.

On real processes, `gateways --scale 0.2` now has 63% hits. Gateways took 0.74 cores in `launch --scale 0.25`, against 0.98 with `40aec3d` (seed 115).
With the row of aging 1.5, the first 6 s of `launch --scale 0.2` had 14, 20 and 66 reads above 60 ms, against 9, 24 and 48 (seeds 111 to 113, once each).

## Large streams

In that run the clips probably cycled through the ghost list into the main queue, where they never fit. The simulation, from a cold
launch with clips of 60 and 150 MB, gives these percentages of bytes missed (small blobs / all):

| Rule for streamed stripes | 400 MB | 64 MB, everything but the clips scaled |
|---|---|---|
| None | 52/51, 54/55, 51/52 | 64/87, 70/78, 52/86 |
| No ghost promotion if the blob exceeds a quarter of the cache (chosen) | 44/53, 44/54, 46/50 | 53/89, 49/83, 46/86 |
| The same above an eighth | 40/55, 41/54, 42/53 | the same |
| Never cached | 41/55, 42/55, 42/53 | 53/87, 51/83, 48/84 |

The total hardly moves, but the misses shift to streams, which nodes send at a lower priority. The stricter rules gain a
little more, but would refetch even a 60 MB clip for almost every viewer.

## Deletion and absence

Stripes are named by content and never go stale, so only the record is revalidated. A hit checks it in the background from
15 s on and may not use it after 25 s. Absence is not cached at all. Pollers of a missing blob share lookups instead: one
that joined an older lookup and got "absent" joins the next one.

## CPU

`gimbal-lab peers --systems gimbal,nginx --work cached-cpu --duration 15s --set corpus.size_mb=500`, seeds 1 to 3, on a
machine that was busy enough to slow nginx down from its usual 0.53: 0.66, 0.67 and 0.67 s/GB for Gimbal, against 0.81, 0.79
and 0.79. A hit is two lock acquisitions and one `Write` per stripe, so `sendfile` from a memory file was not tried.
