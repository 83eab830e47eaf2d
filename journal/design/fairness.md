# Fairness when a gateway's cores and memory are the limit

## Problem

After [the new read path](read-path.md), `noisy-clients` had ratios of 11 to 20 with one core per gateway, 10,000 `viewers` took 1,098 MiB against
a limit of 768, and about 1,900 stalled clients got small reads refused.

Unless stated, runs are at `--scale 0.25` on 8 cores of a shared machine, shortened, and made once each. Equal runs differ by a third. The access
log gave each read's time by stage.

## Handshakes

In the first 4 s of a crawl, other reads waited 66 to 89 ms at the median for their record, and 4 ms afterwards. Admission held the crawler's requests, so
it opened more connections, and each cost an RSA-4096 signature. Handshakes had "a quarter of the cores, or one" slot, which was the whole core.

They now have a budget of CPU time: a quarter of the cores, and an eighth for one address. The handshake phase fell from a ratio of 3.3 (seed 101) to 1.2 (102). The flooder
completes 0.4 to 3% of its handshakes instead of 21%, which is less than its budget; probably most reach the head of the queue just before their timeout.

## A dominant client

The fixed 60% below was [replaced](flows.md).

That alone left a p99 of 432 ms in the crawl and 337 in the ranges (on 4 cores). With few connections the crawler's queue often emptied, which ended its throttling, and
slow reads of others raised the number of fetches that it was allowed.

| Background p99 in the crawl / the ranges, ms | Seed 102 | Seed 1101 | Seed 104, 90 Mbit/s |
|---|---|---|---|
| Waiting tickets count, and throttling lasts 200 ms | 155 / 91 | | |
| Also no further fetch while the cores are over 60% busy | 108 / 80 | **521** / 73 | 109 / 82 |
| **Also dominant from three times the others' mean, not from a majority** | | 117 / 93 | 69 / 82 |
| The same without the rule for cores | | 147 / 104 | 101 / 71 |

The 521 was the crawl's first second: the crawler had no majority yet, so other reads were deferred behind its own. The rule for cores gains in the crawl, and
not clearly in the ranges. Its price: an address that is a whole CDN, beside other clients, gets at most 60% of a gateway's cores for cold reads. It sees only
the gateway's own CPU time, not that of other processes on its cores.

## Undecided lookups

A lookup that cannot decide polled every owner for 800 ms. The read is now refused at once if some owner denies the blob, none calls it live, and owners of more than `f` shards
have failed. Two gateways then took 0.62 cores instead of 0.97, against 0.46 without absent IDs (seed 102). Silent owners are still polled. `TestUndecidedLookupSeesAConcurrentWrite` therefore
silences two owners instead of failing them; it still fails if owners are not polled again.

Wrong guess: that the lookups caused this phase's ratio. Killing 40% of the nodes gave 2.5 and 3.5 without any absent ID. The other links are then over 60% busy, and one ideal FIFO queue
over all of them, fed the logged reads, has ratios of 2.4 (seed 102), 2.6 (1103) and **3.4** (105). So at a quarter of the size, some seeds exceed 3 with any FIFO.

Of the 15 slowest fetches in one run, 14 had been deferred. Deferral took 3% of the reads, and they found little idle time.

| Background p99 in 30 s of that phase, ms | 1103 | 105 | 1402 | 1401, 25 Mbit/s |
|---|---|---|---|---|
| Deferral as before | 163 | 308 | 215 | 532 |
| Back in the read class at 20% of the deadline | 168 | 231 | | |
| No deferral, which `launch` needs | 124 | 201 | | |
| **None while over a quarter of the nodes are stalled** | | 197 | 127 | 354 |

## `noisy-clients` afterwards

No background read failed. A star marks runs that have the last rule above.

| Run, seed | Crawl | Absent | Expired | Ranges | Undecided | Handshakes |
|---|---|---|---|---|---|---|
| Before, 52 s, 101 | **9.67** | 1.26 | 1.12 | **3.68** | 2.87 | **3.33** |
| 91 s, 1201 | 1.80 | 1.31 | 1.09 | 1.35 | 2.26 | 1.40 |
| 1202 | 2.05 | 1.20 | 1.60 | 1.22 | 2.84 | 0.92 |
| 1203* | 1.71 | 1.08 | 1.05 | 1.49 | 2.96 | 0.99 |
| Through the edge, 65 s, 1201 | 0.86 | 1.43 | 1.47 | 1.76 | 2.70 | |
| 1202 | 1.42 | 1.45 | 1.61 | 1.93 | 2.45 | |
| 1203* | 1.42 | 1.58 | 1.47 | 1.95 | 1.69 | |
| Full size on 32 cores, 65 s, 1301 | 1.18 | 1.43 | 2.45 | **3.30** | **3.08** | 1.28 |
| 1302 | 1.12 | 1.02 | 1.08 | 0.95 | **5.54** | 1.50 |
| 1303 | 1.26 | 0.99 | 0.99 | 1.23 | 2.99 | 1.09 |
| Full size, 20 s of one phase, 1501* to 1503* | | | | | 2.73, 2.38, 2.55 | |

The host withheld over 1,000 core-seconds during each of seeds 1301 and 1302, counting their `viewers` runs, and 9 during 1303.

## Memory of 10,000 viewers

A profile had 210 MB of stripes, about 20 KiB of heap and stack per viewer, and up to 500 MB of garbage, which was allowed four times the scanned memory.

| `viewers` with 25 nodes on 8 saturated cores, seed 101 | Peak MiB | Background p99, ms | Streams refused, % |
|---|---|---|---|
| Before | 897, 1,214 | 65, 1,046 | 0, 9.7 |
| Garbage only within the configured memory | 902 | 2,229 | 18 |
| Also 20 KiB of read memory per slow response | 713 | 769 | 14 |
| Also a window for streams, which delays a fetch by at most 250 ms | 724 | 323 | 10 |
| **By at most 1 s** | 684, 720, 726 | 135, 213, 636 | 0.01, 2.7, 11 |

The stream class orders the nodes' links, but thousands of stream fetches still queued for the same cores as small reads. Through the edge, which reads 16 MiB slices at full speed, the
last three rows gave a p99 of 195, 126 and 76 ms with 2,500 viewers. `downloads` did not change (86 and 78 ms, seed 103).

| Full size on 32 cores, 24 s with a ramp of 10 s | Peak MiB | Ratio | Refused, % | Node bytes per byte |
|---|---|---|---|---|
| Before, seed 1301 (void) | 1,394 | 65 | 45 | 1.31 |
| Seeds 1301 to 1303 | 762, 767, 739 | 4.5, 9.8, 1.39 | 0, 0.05, 0 | 1.46, 1.40, 1.50 |
| **With 32 MiB less garbage**, 1502 and 1503 | 714, 710 | 2.05, 1.60 | 0, 0.02 | 1.49, 1.50 |

Through the edge, a quarter had a ratio of 1.91 (60 s, seed 1404). Node bytes rose above their target of 1.3. The likely cause is viewers that start within 10 MiB of a clip's end: they are
fetched whole, and now more often trimmed and fetched again. These short runs overweight the ramp, and the defined 120 s were not run.

## The window of streams can collapse

At full size, one run of `downloads` (seed 9422, with 224 core-seconds of steal) had 24% late downloads: the nodes sent 727 Mbit/s of streams instead of 1,280.
A second run of that seed had none. The likely cause is the window. Once stream fetches take over twice the base delay, it shrinks to its minimum, although on limited
links their duration is the wait behind other reads. A unit test reproduces that collapse.

While the nodes report a queue, the window now allows 200 ms more. The test passes, and seed 9422 had no late download in one run beside other load. That does not prove the
cause, since the failure is rare. `viewers` was not run again. A first version lengthened only the horizon at which deliveries were read, not the one at which they were added, and still failed the test.
It had ratios of 1.32 to 1.33 and no late download on seeds 9422, 9424 and 9425.

## Stalled clients

While memory is low, a response waits until its socket has drained before it takes a stripe. Where it cannot tell, as in HTTP/2, it writes copies of 16 KiB, and releases the stripe
once one blocks for a second. That timeout then doubles, so a slow client causes few refetches. With 64 MiB and 400 stalled clients in virtual time, none of 400 small reads is refused,
instead of 161 to 186.
