# Flows, and the limit on a dominant client's cores

## Problem

After [fairness.md](fairness.md), a dominant address got 60% of a gateway's cores even without overload. In virtual time, one that needed 70% had 883 of
about 6,600 reads refused. Admission had three kinds of window, and the read path was 1,200 lines larger than the release's.

Runs were made once each, at `--scale 0.25` on 8-core VMs unless stated. One VM had about half the speed of the other, and its speed varied.

## One window per key failed

The table has 12 s of the crawl and 6 s of the ranges of `noisy-clients` on the slower VM, where the gateway's one core is the limit.

| Background p99 in the crawl / the ranges, ms | Seed 101 | Seed 103, 80 Mbit/s | Seed 104 |
|---|---|---|---|
| Before: 60% of the cores | 126 / 62, 124 / 86 | 182 / 80 | 121 / 115 |
| Each key has the shared window's code and its own base delay; no rule for cores | 163 / 570 | | |
| The same, but the base rises only for fetches that run nearly alone | 630 / 746 | 4,298 / 449 | |
| The shared base delay; no rule for cores | 231 / 158 | 379 / 240 | |
| Utilization up to (1 + `a`) / 2, where `a` is the admitted share of the key's tickets | 201 / 102 | | |
| The same, with waiting tickets counted as demand | 115 / 84 | | 127 / 131 |
| **Up to `a` + 0.3** (`8e65656`) | 91 / 102 | | 121 / 108 |

- A window of twice its own base delay escalates. Any rise of the base doubles the queue, and nothing lowers it while the window is full.
- The shared base has the same feedback when the queue is for a core, because the other clients wait in it too. So the rule for cores stays.
- Wrong guess: that a crawler's arrivals show its demand. The handshake budget limits its connections, so it is a closed loop with `a` near 1, and only its queue shows it.
- In virtual time, (1 + `a`) / 2 refused 437 reads of a client that needs 85% of the core. Any backlog stopped the client, which emptied its window and lengthened the backlog.
  With the margin of 0.3, none is refused at 70, 80 or 90%. A client that asks for three times the core leaves over 30% of it idle.

The price is in the ranges, whose demand is only twice the core: on seed 101 the p99 rose from 62 and 86 ms to 102. A closed loop with a long queue counts as overload, and so gets less than all cores.

The three measures of busy cores stay apart. `bandwidth.CoreMeter` samples requests at nodes with a time constant of 1 s, which is too slow here, and the handshake budget charges known work.

## Size

The aim was 450 lines fewer in admission, the reader and the gateway. The result is 246.

| Change | Lines |
|---|---|
| A list instead of the heap of clients, one timer per waiting ticket, and no memory tier for slow clients | -82 |
| One handle per fetch instead of per stripe, so the first guess needs no reconciliation | -65 |
| The fetch holds its request, and an inline attempt needs no closure | -33 |
| Ranges are parsed into `fetch.Range`, and a caller is its token | -66 |

The rest would have come from the rule for cores and the second kind of window (above), and from multipart ranges, which are documented.

## Streams and viewers

Streams skip their window while `Downloader.IsLinkLimited`, instead of getting 200 ms more while a queue was reported lately. At full size, seed 9422 of `downloads`,
which once had 24% late downloads, had none.

All 13 refusals of a full-size `viewers` (seed 101) came within 35 ms. 10,000 responses take 195 MiB. Viewers who start within 10 MiB of a clip's end are
fetched whole, at an estimated 650 MB/s during the ramp, and kept that for 250 ms. With 100 ms, none was refused on seeds 101, 2201 and 2202. In runs of 20 s, node bytes per byte rose from 1.56 to 1.65.

6,000 viewers on a VM with 32 GB failed alike before and after, with 1.2 cores busy at the gateway. Their socket buffers probably exceed `tcp_mem`, which was 3 GB; that was not measured.

## Short ranges through the edge

About 1% of the background are ranges that cross a multiple of 10 MB. The edge fetched slices of 16 MiB for them, in the stream class, where a crawler's fetches are too. One took 2.5 s.

| p99 in the ranges / with nodes down, ms; 65 s | Seed 105 | Seed 106, 35 Mbit/s |
|---|---|---|
| Before; after `8e65656` | 163 / 149; 364 / 185 | not run; 150 / 168 |
| A dominant client's fetches go behind streams at the nodes (not kept) | 117 / 160 | 187 / 163 |
| That, and **small slices for those ranges** | 86 / 77 | |

## Unused seeds

Seeds 2101 to 2103. No background read failed outside `overload`, no download was late, and no viewer was cut off or refused. Bold is a failed requirement.

| Scenario | Measure | A quarter | Full size (seed) |
|---|---|---|---|
| `noisy-clients` | Ratio in the crawl | 2.15, 1.52, 1.73 | 1.16 (2201, 65 s) |
| | The worst of absent, expired, ranges and handshakes | 1.68, 1.63, 1.68 | 1.42 |
| | With 40% of the nodes down | 2.63, **3.40**, 2.87 | **4.82** over 10 s; 2.84 over the defined 20 s, run alone |
| Through the edge | The worst phase | 2.19, 1.83, 1.82 | |
| `downloads`, 40 s | Ratio | 1.52, 1.55, 1.32 | |
| `overload`, 45 s | Slowest refusal, ms | 527, 527, 808 | 527 (2202, 30 s) |
| | Goodput, % | 120, 126, 125 | 127 |
| `viewers` | Ratio | 1.17, 1.04, 1.45 | 1.23 (2201, 40 s) |
| | Gateway memory, MiB | 353, 369, 339 | 716, 698 (2201, 2202) |
| Through the edge | Ratio; at full size the p99 of 20 s | 16, 44, 24 | 2,366 and 45 ms (2201, 2202) |

### The misses against their limits

- **Nodes down, a quarter.** The 15 remaining links are 63% busy. One ideal FIFO over all of them, fed the logged reads of seed 2102, has a p99 of 121 ms, a ratio of 2.7.
  The gateways had 138 ms. One burst of 0.3 s holds 16 of the 22 slowest reads.
- **Nodes down, full size.** That FIFO has 24 ms. Of 41 reads above 60 ms, 32 arrived within 0.5 s of the kill, and the slowest ended together after 0.23 s. That is 1% of the
  window, so the ratio has little margin. Wrong guess: that hedges do not cover so many silent nodes. The budget refused none. With 100 nodes at 15% load on 8 cores (seeds 107 and 108),
  stopping 40% at once cost most reads one hedge, 25 ms, and at most 70. Killing them cost up to 122 and 354 ms, and left the machine without idle time for 0.4 s, at first in the kernel.
  So the exits of 40 processes on the shared machine are the likely cause. The survivors' own reaction was not measured apart.
- **The crawl at a quarter.** A gateway has one core, which the background alone uses to a quarter and the crawler takes to about 60%. One queue's delay grows with 1 / (1 - utilization),
  which gives 1.9 for that part. With four cores the target holds.
- **`downloads`.** Both misses, by up to 0.05, were on the slower VM, and are within the spread of equal runs. They were not traced.
- **`viewers`.** The 1.45 is 13.8 ms against 9.6, on 8 cores that the nodes and the generator share. Control runs of one seed differed by 1.7 ms. It was not traced.
- **`viewers` through the edge.** Each viewer's cold seek makes nginx fetch and write 16 MiB. At 1,000 viewers a second that asks for 16 GB/s, against 1 GB/s played, until the slices are cached. On 8 cores the
  machine was 99% busy for 4 s, while the gateway's own p98 to the status line was 65 ms.

| Edge variant; background p99 of 24 s, seed 101 | ms | Why it was not adopted |
|---|---|---|
| As shipped, six runs of several builds | 203 to 2,462 | |
| `proxy_cache_lock` for 0, 150 and 500 ms | 199, 432, 133 | No clear gain; 500 ms lets a refusal take 1.3 s. |
| `proxy_limit_rate 8m` for seeks | failed | The duplicate temporary files filled the disk. |
| Slices of 2 MiB for seeks | 25 | nginx keeps a descriptor and 330 KiB per slice sent, so a 1 GB video takes 500 and 160 MiB. |
