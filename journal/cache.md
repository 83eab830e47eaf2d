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
