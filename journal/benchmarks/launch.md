# The first second of a launch

## Problem

`launch` broke its limit of 3 in the first 20 s, with cold ratios of 8 to 15 on the standard cluster.
[read-policy.md](../design/read-policy.md) had concluded that no policy could help. A trace of every request, by 100 ms, showed
otherwise. One run each, standard cluster on 21 cores, 20 s, seed 1:

| Run | Cold p99, control / test, ms | What it shows |
|---|---|---|
| The crowd alone | 32 / 148 | Uplinks are full for 1.2 s. The crowd missed about 950 MB, for 250 MB of blobs. |
| The rotation and slow links alone | 35 / 62 | The epoch's start is a burst of CPU work. |
| Both, each blob routed to one gateway | 28 / 131 | Even perfect sharing is not enough by itself. |

So there were four causes. Each gateway fetched each fresh blob. The probation queue of 40 MB evicted it after 0.1 s,
before its second read, so it was fetched again. What remained of the backlog delayed every read. And the cores were full,
which [bandwidth.md](../design/bandwidth.md) and [read-cpu.md](../design/read-cpu.md) deal with.

## Options

| Option | Verdict |
|---|---|
| Cache what is uploaded | Not built. It helps one gateway of 200, and only if the launch follows the upload at once. |
| Lower the crowd's priority | Not built. Nothing marks a crowd's first read. |
| Route by blob at the edge | The edge does, but clients may come without one. |
| Redirect or proxy over HTTP to one gateway | Not built. It leaves mutual TLS, and the first gateway would send bytes that it has not verified. |
| Fill from a home gateway, with proofs | Chosen. |
| Shortest first at the nodes, always | Lost earlier: it adds a third to the steady p99. |
| Defer large reads, only in a backlog | Chosen. It uses the stream class, so the ranking of other reads ignores the deferred bytes. |

## The cache policy

The first build with fills was worse than none once the launch had settled: p99 rose from 33 to 64 ms. Each gateway
kept the copies as well as its own share, and a probation queue of half the cache thrashed. A replay of the scenario's
requests through a model of the caches gave these MB/s from the nodes, whose capacity is about 580:

| Policy | Control | `launch`, first five 200 ms | `launch`, settled | `launch-churn`, settled |
|---|---|---|---|---|
| No fills | 218 | 766, 697, 772, 669, 493 | 264 | **592** |
| No fills, probation of 2 s | 227 | 753, 642, 618, 519, 432 | 355 | 619 |
| Fills | 192 | 694, 604, 661, 465, 324 | 252 | 130 |
| Fills, probation of half | 212 | 672, 513, 472, 397, 308 | 309 | 181 |
| Fills, a queue for copies | 175 | 657, 573, 582, 389, 300 | 214 | 44 |
| The same, probation of at least 1 s | 177 | 660, 480, 442, 312, 208 | 220 | 44 |
| **The same, probation grows on early returns** | 178 | 659, 482, 468, 314, 215 | 219 | not run |

Without fills, `launch-churn` asks for more than the uplinks carry, for as long as it lasts. A minimum time in probation let
a fast scan displace 40% of the cache, which an existing test caught. Growing on early returns does as well and ignores scans.

## Each mechanism by itself

`gimbal-lab bench launch --scale 0.25 --duration 20s`, seeds 11, 12 and 13. Each seed had an 8-core VM, on which the variants
ran in turn. A run has about 1,200 cold reads, so differences of 0.3 are noise.

| Variant | Cold ratio | Node bytes per byte |
|---|---|---|
| Everything | 1.50, 1.39, 1.43 | 0.32, 0.35, 0.33 |
| No fills, no deferral, fixed probation | 4.54, 4.07, 3.24 | 0.39, 0.43, 0.38 |
| No fills | 2.70, 2.70, 1.97 | 0.40, 0.48, 0.40 |
| No deferral | 1.64, 1.21, 2.13 | 0.32, 0.34, 0.33 |
| No queue for copies | 1.60, 1.55, 1.68 | 0.39, 0.45, 0.38 |
| Fixed probation | 1.66, 1.27, 1.47 | 0.32, 0.35, 0.33 |
| Hedging at 2.5 response times instead of 5 (not kept) | 1.61, 1.22, 1.66 | 0.33, 0.34, 0.33 |

Fills are most of the gain. With them, deferral and growing probation are each within the noise at this size. Without
them the two together take 4.1 to 2.7, and that is the case of a single gateway or of gateways that cannot reach each other.

## What it costs

- Two gateways used 4.5 cores in the launch instead of 3.9, and the nodes 6.9 instead of 8.5 (one run each). Fills are therefore
  off unless the uplinks are the limit.
- A home stores a whole fetch before it forwards it. The control run's cold p99 is 31 to 33 ms, against 28 with routing by blob.
  Forwarding each stripe as it is decoded was not built.
- A deferred read can take 500 ms. A dozen or so per launch do.
- A slow gateway now delays the others' reads, until they back off from it.

## Wrong guesses

- That a fill which gets no first part in 100 ms means a paused home. Under load that part waits behind earlier stripes. In one
  launch 100 fills fell back to the nodes, which doubled their bytes at the worst moment. Now the home must be silent on all calls.
- That the admission window limited the first second. Its wait was 0 ms at the 90th percentile.

## Variation

`launch --scale 0.25 --duration 20s` with one key changed, once each on an 8-core VM unless several values are given. No read failed
unless the row says so.

| Change | Control cold p99, ms | Cold ratio |
|---|---|---|
| None: 25 nodes, 50 Mbit/s, 2 gateways, 50% load | 53 | 1.37 |
| 16 nodes | 56 | 1.66 |
| 1 gateway | 47 | 1.68 |
| 20 gateways | 60 | no cold read left; background ratio 0.26 |
| 20% load | 40 | 1.28 |
| 70% load | 61 | 1.53 |
| Arrivals in batches of 8 | 287 | 1.68 |
| Blobs of 200 KB | 29 | 1.37 |
| Median 3 MB, the same bytes in the launch | 121, 176, 195 | 2.19, 1.23, 1.16 |
| Median 3 MB, the same number of fresh blobs | 152 | **7.54** |
| 10 Mbit/s | 247, 247, 327, 279 | **3.08**, 2.40, 1.85, 1.91 |
| 100 nodes at 10 Mbit/s | 144 | 2.60 |
| 100 nodes at 5 Mbit/s | 250, 245 | 1.53, 1.61 |
| 10 Gbit/s, 3,000 reads/s | 9.7 | 2.47 |
| 250 nodes at 5 Mbit/s | 486, 323 | **10.4% of reads fail**; then **9.2**, with 0.11% |
| The same on 21 cores | 238 | 1.73 |

The 3 MB launch of 290 MB does not fit in 200 MB of caches, so it is a lasting overload. With 250 nodes the 8 cores were full, and
the admission window then closed although the links were a third used. That was the worst case; [admission.md](../design/admission.md) has its
fix. In rows with two or four values, the second and fourth came after it.

## The tests' bounds

The first bounds of the deferral tests were guesses, and one failed in 13% of runs, because the choice of nodes has unseeded jitter. In 420
runs the three durations were 22 to 39, 260 to 298 and 827 to 1,018 ms of virtual time. Their bounds went from 40, 300 and 900 ms to 100,
400 and 1,100. Without deferral the first is 250 ms. In the lasting overload, deferral costs the slowest read about 55 ms at the median.

## Fills behind an upload

`launch --seed 451` at `43a42b5` had a cold ratio of **5.01** in the first 20 s, with spikes in seconds 2, 3 and 5 of every failing run.
Two guesses were wrong: deferral, and bursts of background reads. A trace of every read, fill and fetch showed that the nodes answered in
10 ms, and that the fills then waited up to 300 ms in the home gateway. Its socket was idle, with 13 MB queued above it.

The seed uploads 10 MB at second 2 and 5 MB at second 5. About 100 KB of those stood in the kernel on their way to the slow nodes. The uplink
scheduler took that for its own link's backlog, inferred a rate as low as 10 MB/s, and held the fills. The gateway sees that queue only because
it shares the router's namespace in the lab. [scale.md](scale.md) had found this effect, and wrongly judged it harmless at 50 Mbit/s.

| Option | Result |
|---|---|
| `cluster.router_hop` in the lab | Cold ratio 0.99 for the old code (one run, with a control p99 of 40 ms), which confirms the cause. Not adopted: any queue on the sending host that holds one connection would do the same. |
| Ignore a connection's backlog once others overtake it | Not built. When the inferred rate has collapsed, nothing is sent that could overtake. |
| **A gateway does not schedule fills** | Chosen. Its uplink mostly carries HTTP responses, which never were scheduled. |

Alternate runs of 20 s on seed 451, `daa2512` against `efb8666`:

| | Before | After |
|---|---|---|
| Cold ratio | 4.15, 3.76, 5.59 | 1.35, 1.52, 1.45 |
| Control run's cold p99, ms | 33.8, 28.2, 28.0 | 25.1, 23.4, 24.3 |
| Median upload during the launch, ms | 58, 48, 43 | 115, 128, 133 |

Uploads pay for it in the lab, probably because fills no longer raise the inferred rate. With `router_hop` their median was 31 ms before and 28 ms
after (one run each). A gateway also no longer puts read fills before stream fills, or uploads' floor before either. The lab's gateways are
uncapped, so that cost was not measured.

## Deferring when the queues rise

After that fix, seed 471 still had a cold ratio of 2.79 in the first 20 s. That p99 is about the 50th slowest read, and the burst of the first
half second holds about 120. So it is set by the *median* read of the burst. The median node's queue was then only 10 to 15 ms, next to the limit
of 12, and 0 to 9 fetches were deferred. But a read waits for the slowest of 22 or more nodes, and took about three times that queue.

The table gives the 51st slowest cold read of the first 2 s in ms, one run each, and `churn` for 15 s.

| Added to the queue | Seed 471 | 442 | 443 | 452 | `churn` ratio; p99 above 2 MB, ms |
|---|---|---|---|---|---|
| Nothing | 35 | 35 | 44 | 40 | 1.73; 58 |
| 1.5 times its mean over 8 samples | 42 | 46 | | | |
| 3 times that mean | 29 | 28 | 28 | 34 | 1.80; 105 |
| 4 times the excess of that mean over one of 256 samples | 69 | | 25 | | 1.69; 68 |

The runs of 42, 46 and 69 ms had gateway stalls of 26 to 40 ms on full cores. In the one examined, they coincided with a garbage collection; that remains.
The last variant failed a test that follows a burst with 20 reads/s, and means by sample count keep a burst for seconds on so quiet a gateway. The chosen
version is the same with means over time, 50 ms and 2 s. Alternate runs of 20 s on the new seeds 474 to 477, `efb8666` against `f93127d`:

| | Before | After |
|---|---|---|
| Cold ratio | 1.64, 1.53, 1.56, 1.58 | 1.26, 1.31, 1.31, 1.32 |
| Crowd's p99, ms | 41, 20, 29, 34 | 24, 17, 21, 24 |
| Cold p99.9, ms | 219, 76, 93, 71 | 368, 132, 128, 90 |
| p99 of reads above 2 MB, ms | 76, 49, 42, 53 | 305, 52, 39, 58 |

The backlog is moved, not removed: the largest reads wait longer. A run with `--skip-control` is no substitute for these. Its gateways have nearly empty
caches and are still growing their heaps, and that read took 104 and 132 ms (before this change, two runs).

A review found two flaws that remain. The rise is updated only by a successful fetch, so the first large fetch after a burst and an idle period is
still deferred, though idle links do not delay it. And a sample that is stored out of order distorts the rise until the next one.

## Where the background ratio comes from

One traced run of 70 s (seed 442, before the last change) had a ratio of 1.39. Without the first second it was 1.26, and after the handover 1.16.
Background reads hit the caches 19% of the time instead of 27%.

## The other scenarios before these changes

| Scenario | Commit, seeds | Result |
|---|---|---|
| `launch` | `1e658ad`, 441 to 443 | Background ratio 1.30, 1.42, 1.31; cold 1.26, 1.47, 1.27, and 1.53, 2.17, 2.35 in the first 20 s |
| `churn` | `43a42b5`, 451 to 453 | Ratio 1.46, 1.61, 1.75; worst epoch 1.53, 2.01, 1.89 |
| `launch-churn` | `1e658ad`, 441 to 443 | Cold ratio 1.87, 1.91, 1.89 |
| `slow` | `efb8666`, 471 to 473 | Ratio 1.87, 1.13, 1.16. In the first run the VM waited 1,680 core-seconds for its host, and the control p99 was 50 ms. |
| `overload` | `43a42b5`, 451 to 453 | Slowest refusal 808, 832, 808 ms |
| `outage` | `1e658ad`, 441 to 443 | Ratio 1.91, 2.22, 2.35 |
