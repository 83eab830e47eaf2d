# A process that is short of cores or link

## Problem

On [1,000 nodes](../benchmarks/fleet-breakdown.md), nearly all failed reads were those of a few clients and gateways that had fallen behind once, and then never caught up.

## The client

[Bug 6062](../bugs/bug-6062-saturated-client-stays-overloaded.md). A limit must not slow or fail a program that starts 1,000 reads at once, holds slow streams or is far away. So there is none until half of the recent reads time out.
It then starts at 16, doubles in each round trip while reads take no longer than they did at 16, and holds their time halfway between that and the callers' timeout, which it learns from the abandoned reads.
A read counts only while it waits for the network. The limit ends 2 s after the last read that had to wait. Cancellations do not start it, and it [spares reads with a longer timeout or none](../bugs/bug-6501-client-limits-unrelated-reads.md).

The models in `client/read_limit_test.go` and `router_overload_test.go`, in virtual time:

| Variant | Reads 8 s after a pause, of 134: client without; with its own retries | Goodput at twice the capacity | Recovery from an outage, with reads of 1.2 s and a timeout of 2 s |
|---|---|---|---|
| No limit | 0; not run | not run | at once |
| Aim at half the timeout, and always grow by the square root | 133 or more; not run | collapses for 4 s in every 18 | 32 s |
| Aim between the base time and the timeout; every refusal is retried | 133 or more; **29**, and 31 after 40 s | 90 to 100% | 6 s |
| **The same, but a refusal is final if reads queue and its deadline is short** | 133 or more in 20 runs each | 90 to 100% | 6 s |

- **The excess must fail, not wait.** Where a layer's timeout does not cancel the layer below, each attempt that times out leaves up to three that all want an answer. The link is then full of duplicates, in whatever order a queue serves them.
  A prompt refusal leaves none. The third row shows it, since the client's own retries are such a queue.
- **Cost.** An outage in which reads time out also starts the limit. Recovery then takes one more round trip per doubling: 0.2 s nearby, and 2 s at 300 ms.

On real processes: `fleet-routed --scale 0.02 --duration 20s` without events, whose generator is stopped from second 2 to 5. One run each, on a busy machine. Failed reads in %, by 5 s:

| The generator's limit | Before | After |
|---|---|---|
| A `tbf` of 1,400 Mbit/s for 600 reads/s, or 960 Mbit/s | 33, 50, 90, 92 | 22, 6, 4, **0** |
| A quota of one core for 1,600 reads/s, which need about 0.4 | 81, 93, 94, 90 | 85, 88, 97, 93 |

### A client that is short of cores

The limit alone does not help it ([bug 6320](../bugs/bug-6320-client-short-of-cores-stays-overloaded.md)). The runs have a program on one core, which reads 200 KB from two real gateways with timeouts of 2 s.
1,600 reads/s take 0.43 of that core. It is stopped for 3 s, and observed for 13 to 23 s more. Other programs took up to half of the core at times, so single runs rank nothing.

A collapsed client at 3,000 reads/s had up to 88,000 goroutines, refused 37,000 attempts a second at 27 µs each, and served about one read. In its profile, the collector took 33%, the limiter's queue 17% and
the formatting of errors that nobody read 11%, both with their share of the collector, the scheduler 12% and the growth of stacks 9%.

Cells are the runs that recovered, and the seconds after the pause that it took. *Layers* is three layers of three attempts at 1,600 reads/s. *Loop* retries at once for 2 s, at 2,000 reads/s.

| Variant | Layers | Layers and the client's own retries | Loop |
|---|---|---|---|
| Before | 0 of 5 | 0 of 1 | 2 of 3; 9 s |
| Errors are formatted on request | 0 of 1 | | |
| Only one in 32 excess reads queues | 1 of 1; 9 s | | |
| Both | 2 of 2; 3 and 9 s | | |
| Both, the second only while queued reads wake late | 1 of 1; 9 s | 0 of 2 | |
| That, and such refusals are final | 3 of 3; 9 s | 3 of 3; 7 to 9 s | **0 of 1** |
| That, with a wait of 667 ms instead of 50 | 3 of 3; 7 to 9 s | 2 of 2; 7 to 9 s | **0 of 3** |
| One in 8, for 200 ms | 3 of 4; 9 s | | 2 of 3; 7 and 13 s |
| **One in 4, for 100 ms** | 4 of 4; 9 to 15 s | 2 of 2; 9 s | 3 of 3; 7 to 11 s |

- **The two kinds of caller need opposite things.** A prompt refusal ends a bounded series of attempts sooner, and makes an unbounded loop spin. One in 32 with 50 ms also recovered from layers at 2,000 and 2,400 reads/s, in 9 and 17 s,
  but collapsed a loop that had recovered before. The chosen variant keeps the loop's recovery, and at 2,000 reads/s still failed 82% of the layers' reads after 17 s.
- **Wrong guess: a longer wait would pay for the prompt refusals.** The loop stayed at 45 to 80% of failed reads, probably because even a read that then succeeds makes dozens of attempts first.
- At 1,000 reads/s, no read failed even before. The peak memory with the client's own retries fell from 1,670 to about 670 MiB.

## The gateway

[Bug 509](../bugs/bug-509-fleet-latency.md). A collapsed gateway answered 124,000 refusals and 11,000 reads. A refusal takes about 30 µs, and a read 300 µs on saturated cores, so **27 refusals cost more than serving the read.**
Thousands of runnable refusals delay each fetch, the window takes that for the nodes' queue and closes, and more reads are refused.

The trials ran `fleet --scale 0.02 --duration 16s` without events, three at a time on ten cores of a busy machine. One of the two gateways had a cgroup quota from second 0. Its 800 reads/s take 0.35 to 0.42 of a core without a quota.
The figures are the failed reads of both gateways in %, so 50 is a full collapse. Each row has the same three seeds.

| Variant | 0.24 of a core | 0.4, and a pause of 2 s |
|---|---|---|
| Before | 10, 33, 25 | 17, 18, 16 |
| **A refusal yields the cores for up to 700 ms** | 0.008, **25**, 0 | 0.02, **8.7**, 0.07 |
| Also, timers of copies, hedges and admission allow for the process's own pauses | 0, 26, 0 | 0.3, 8.5, 0.14 |
| Also, a retry within 1 s of its refusal may not queue | 25, 23, 0 | 0.02, 2.0, 0.03 |

The last two are in the commit "Try three ways to keep a starved gateway serving". The first halved the hedges in some runs, but would postpone hedges on any busy machine. **In a later round without a baseline, the chosen variant failed 20 to 28% in all four runs,**
so it moves the threshold and does not remove it. Other trials, mostly once each:

- **A limit of 200 ms** gained nothing (14 against 10): the expiring timers flood the run queue again. **One of 3 s** failed 34, 35, 19 and 1.5% in that later round, and breaks the promise of 1 s.
- **Wrong guess: queue all new requests in the same way,** so that admitted reads go first. With 0.3 of a core it failed 46%, against 0.004%. Cache hits then wait too, and attempts that time out multiply.
- **With one layer of three attempts** there is no collapse, also before: 1.3% failed with 0.24 of a core, and 16% with 0.18.
- **`overload --scale 0.25 --duration 30s`** on five cores is unchanged: a goodput of 135% against 136%, and a slowest refusal of 599 against 808 ms. The refusals' p99 rose from 102 to 231 ms.
- **Edges** share the code. `gateways-edge --scale 0.25 --duration 16s` failed 80% against 91% on two cores, and none against 1.2% on three, where it refused nothing, so that gain is chance.

### What stands in the way

In a lasting shortage, no policy that answers every attempt keeps the goodput, since shedding a read costs 0.8 ms and serving it 0.3. Leaving attempts unanswered costs a new connection for each.
A refusal would have to take under 10 µs, which its two system calls exceed.

**The memory is mostly garbage.** A collapsed gateway with 5,800 connections and a cache of 100 MB had 110 MB of stacks and a heap of 576 MB, after only six collections. The [collector's rule](http-server.md#the-collector) allows four times the scanned
memory, up to the unused `--read-memory`. The runs that recovered had 200 to 260 MiB beyond the cache, against 260 to 475 before. The rule is unchanged, since more collections would take the cycles that such a gateway lacks.

## A cluster that loses half of its cores

[Bug 7820](../bugs/bug-7820-backlog-outlasts-a-shortage-of-cores.md). The runs are `half-cores --scale 0.2 --set duration=20s --skip-control` with a smaller corpus: 22 nodes and 8 gateways on four cores.

**The bisection found no commit.** One run each on one seed gave 3,994 refusals at `81d8f49` (in `full`), 5,763 at `baaf5187`, 17,975 at `56871b9c^` and 11,636 at `7991b41b`. That is the order that was reported.
But `7991b41b` gave 50,019 with a smaller corpus and 10% of steal time, and never recovered. The cluster has two stable states, so a few percent of CPU time decide between them, and single runs cannot rank commits.
No commit between the two suspects changes admission or hedges. Whether one of them adds those few percent is not known.

**The trace of the second state,** in an instrumented build. The gateways' run queues were short, but their fetches from the nodes took 3 to 8 s, and one second more in every two. Three loops kept it so:

1. **A late timer leaves an uplink idle.** A node queues 4 ms of data, and on full cores its timer was 2 to 3 ms late on average. So the links lost capacity just when they had a backlog.
2. **The window did not bound the nodes' queue.** It dropped every fetch that a later one had overtaken by 200 ms, as stuck on a fault. A fill from a peer's cache overtakes all of them.
3. **Waiting took the cores.** The fetches' loops took 9.4 of the gateways' 40 CPU s, with 850,000 refusals of the hedge budget. The 5,000 refusals of reads per second took most of the rest.

The ablation ran six variants side by side on 32 cores, each on four. They were 85 to 95% busy before the event, far above the scenario's 75%, so most runs never recovered. Failed reads in %:

| Variant | Scale 0.24 | 0.27 | 0.3 | Mean |
|---|---|---|---|---|
| Before | 43, 45 | 53, 49 | 58, 56 | 51 |
| 2 and 3 fixed | 40, 34 | 47, 51 | 61, 49 | 47 |
| **Also 1** | 1.8, 32 | 40, 45 | 49, 53 | 37 |
| 2 and 3, and a wait of 200 ms instead of 50 after a refusal | 0.5, 45 | 47, 44 | 52, 48 | 39 |
| The same with 500 ms | 16, 13 | 47, 49 | 61, 54 | 40 |
| 1, 2, 3, 200 ms, and the backlog and timeouts of the next section | 0.2, 18 | 37, 45 | 47, 51 | 33 |

- **The longer wait is not adopted.** Where links are the limit, it would keep four times as many reads in their retries, and so lengthen the recovery. That is calculated, not measured.
- **The adopted rule for 1** allows six times the lateness beyond 1 ms. The trial allowed four times all of it, which would also have lengthened the queue of an idle host. The rule for 3 now starts after 250 ms.
- **Cost.** On full cores, a node's link can hold up to 42 ms more that it cannot reorder. While the nodes have a queue, a fetch that is stuck on a fault stays in the window for twice that queue longer.

The adopted changes against `main` before them, alternately, on six cores of a busy machine:

| | Seed 7: before | After | Seed 8: before | After |
|---|---|---|---|---|
| Steal time, % | 5.2 | 4.2 | 5.1 | 2.9 |
| Failed reads, % | 0 | 0 | 28.8 | 0.86 |
| Refusals | 798 | 414 | 42,403 | 2,842 |
| Slowest refusal, ms | 841 | 824 | 892 | 849 |
| Last refusal after the cores' return, s | 3 | 1 | over 10 | 2 |

Both pairs had less steal time after the changes, which flatters them. One run of `live --scale 0.2 --duration 20s` then had a `live_ratio` of 2.38, with 79% of the cores busy and 4% of steal time.
At `d74b435e`, another seed had 1.40 with 72% and 0.3%. Neither scenario has been run at full size. `overload --scale 0.2` still recovers in 2 s.

**A launch without a shortage may have become slower in `live`.** These pairs have `--scale 0.2`, a smaller corpus and runs of 12 to 20 s. They give the background's p99 in ms, and the steal time in %:

| | Before | After |
|---|---|---|
| `live`, three pairs | 255 (1.6), 250 (1.4), 511 (4.3) | 330 (4.2), 265 (6.6), 636 (4.1), the last with 31 refusals |
| `busy-cores`, two pairs | 96 (1.3), 86 (4.1) | 75 (0.8), 52 (3.0) |

The first pair had a `live_ratio` of 1.49 and 2.38. A quiet machine has to tell the steal time from the changes, of which the window's rule is the likeliest cause.
One further run of `busy-cores` after them, with its control runs, had a ratio of 3.9 at 8.7% of steal time. Nothing was done for [bug 5740](../bugs/bug-5740-launch-on-busy-cores.md) itself.

### Reverting them does not speed up `live`

Each pair is two labs with one seed at the same time, on three cores each, which they swap between pairs. The runs take 10 or 12 s, without control runs, so they give no ratio.
*Window* reverts the allowance for the nodes' queue, and *timer* that for the uplink's late timer. Cells are p99 in ms, unchanged and then reverted.

| Scale; cores' load | Reverted | Background | Live reads | Steal time, % |
|---|---|---|---|---|
| 0.1; 49 to 64% | Window | 413, 1,292; 533, 561; 246, 264 | 485, 1,050; 361, 443; 174, 153 | 1 to 8 |
| | Timer | 388, 391; 565, 527; 1,423, 1,451 | 400, 299; 439, 445; 1,268, 922 | 1 to 15 |
| | Both | 556, 560; 456, 417; 703, 576 | 415, 317; 245, 264; 428, 538 | 0 to 7 |
| 0.15; 76 to 78% | Both | 1,946, infinite; 1,205, 1,418; 1,451, infinite | 1,480, infinite; 1,104, 1,188; 872, infinite | 1 to 4, and 12 in the last reverted run |

At the lower load, the unchanged build's background was slower in three pairs of nine, and its live reads in four. The one consistent difference is the crowd's p99, which was 13 to 22% lower with both reverted, but not with either alone.
At the higher load, the reverted build refused 2.6 to 22 times as many reads. So both rules stay. These clusters have only 10 or 15 nodes, and would not resolve a tenth.

### Fewer hedges during refusals

A gateway that had just refused a read hedged only stragglers and timeouts. In `half-cores --scale 0.08`, with three labs at once on two cores each, it refused 4, 522 and 2,412 reads, against 2, 2,048 and 9. That is no gain.
Only 1 to 2% of those runs' reads were hedged at all, so hedges are not what prolongs that shortage. The trial is in the commit "Try five read policies for busy cores, switched within one run of the lab".

**The third of those runs had a refusal after 1,863 ms,** while the generator shared the cluster's cores. The other eight had at most 841. It was not traced or repeated.

## A starved gateway's hidden queue

[Bug 7821](../bugs/bug-7821-gateway-serves-abandoned-reads.md). The runs are `fleet --scale 0.02` without events, with `gateway_cores=1` and a `gateway_throttle`, while another process takes that core for 1 to 3 s.

The gateway's handlers took 10 to 150 ms, but requests had waited 1.3 s in their sockets, and 3 to 4 s in the accept queue. The queue is the poller's ready list. Every step of a fetch waits in it too, so fetches took 2 to 5 s,
and were hedged. About a third of the requests came from clients that had left. The gateway now takes a request's age from the kernel, refuses the abandoned ones, and counts up to 200 ms of it against the deadline.
That saves no read in a storm: after a pause of 3 s, 4,214 of 7,987 failed, against 3,456 before (one run each, at 9 and 10% of steal time).

**Not adopted: a backlog behind the fetches,** in the commit "Try a backlog of reads behind the fetches of a starved gateway". It parks each request, and starts eight per pass of the poller. Fetches then take 25 ms in any storm,
whole copies keep serving (8,584 against 2,779), and late requests fall from 335 to 4,902 to at most 160. After a short pause it refuses almost nothing (3 against 2,736). But it fails no fewer reads once the retries have begun:

| Failed reads of 8,000, by seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Before | 0 | 1,058 | 0 | 4,004 | 0 | 24 |
| Oldest first, and a refusal after 0.7 to 0.9 s | 0 | 3,301 | 0 | 3,817 | 0 | 1,366 |
| **No refusal for 1.5 to 1.8 s** | | 0 | 0 | 0 | | |

The steal time varied from 1 to 13%. The last row breaks the promise of a status within 1 s, and shows what that promise costs: the first refusals start the storm. Other trials, once each, after a pause of 3 s, failed 50 to 65% of the reads, against 39 to 49% before:

- **Newest first.** The gateway served 1,000 reads/s of the 800 that arrived, but probably mostly to layers whose caller had timed out.
- **Connections whose last read succeeded go first,** to tell first attempts from retries. Retries take those connections from the pool too.
- **Timeouts, the window and refusals scale with the measured age of requests.** Late requests did not fall.
- **No window at all,** under a lasting throttle: 110,000 of 123,000 requests were hedged, and 80% of the reads failed.

So the obstacle above stands. An attempt on a new connection costs about 90 µs here, and a read 400 µs.

## Replies before requests

[Bug 8243](../bugs/bug-8243-starved-gateway-closes-its-window.md). The runs have one gateway with a cache of 60 MB, 16 uncapped nodes and 800 reads/s of 200 KB, half of them misses, for 15 s (a few earlier ones for 14 or 21 s).
The gateway has a core of its own, and signals let it run for a *share* of every 100 ms. Its capacity is about 800 reads/s at a share of 0.22. Steal time was under 3%, and mostly under 1%. Each figure is one run.

The earlier trials used one shortage each. Varying the share showed that a gateway stayed collapsed with 0.6, when it was far from short of CPU time for the reads themselves: it completed 100 fetches a second, and sent 116,000 refusals.

| Share of CPU time in a collapse, by `perf` | Before, share 0.15 | After, share 0.45 |
|---|---|---|
| Sending content | 10% | 27% |
| Fetches, with their share of the admission and the nodes' connections | about 18% | about 28% |
| Sending refusals | 11% | 1% |
| Accepting, preparing and closing connections | about 17% | about 12% |
| Reading, parsing and dating requests, and dropping the abandoned | 18% | 10% |
| Allocation, which the rows above include | 8% | 6%, and 1% for the collector's workers |

Failed reads in %, with the three retry layers unless the column says otherwise. The trials are in the commit "Try five changes to the order of work in a starved gateway".

| Variant | 0.6, pause of 3 s | 0.25 | 0.12, no retries; attempts without an answer |
|---|---|---|---|
| Before | 48, 53, 46, 41 | 43, 51 | 47; 0 |
| A: a late request first runs the nodes' readers | 11 | | 68; **68** |
| B: the accepting goroutine yields after each connection | 16 | | |
| A and B | 17 | | |
| A, B and a window of at least 200 fetches | 10 | | |
| A, and a miss that has waited 500 ms is refused | 24 | 34 | 45; 0 |
| The same, but only from 2 s after the first late request | 8.3, 13 | 41 | 45; 5.9 |
| That, with a yield after 16 connections | 18 | 27 | 58; **56** |
| **A, and a late miss is refused except for 2 s after a pause** | 13, 9.1, 3.7 | 38 | 45; 0.9 |

With the chosen variant, the last 5 s of the first column failed at most 0.1%, against 44 to 53%. The peak memory was about 300 MiB against 506 to 539. With a share of 0.8, 0.3% failed against 1.9%.
With 0.45 it failed 49%, and did not recover. With 0.12 and one layer of three attempts, 50% failed against 55%, and 63% of the attempts had no answer with either build.

- **A alone** removes the only way in which a gateway shed load for its cores. Its queue then grows until the clients time out.
- **B** keeps the memory at 170 to 230 MiB and helps in a storm, but hides the queue in the listener, where nothing refuses it within a second.
- **Refusing late cache hits too** failed 78% of the reads of an overload of hits, against 54%, although all got an answer. At a share of 0.06, a refusal costs nearly as much as a hit.
- **Counting any request that has waited** when a pause is told from a queue changed nothing: 7.9, 42 and 45; 0.8.

**Through edges** ([bug 522](../bugs/bug-522-edge-launch-on-busy-cores.md)), `gateways-edge --edge --scale 0.25 --duration 16s --set corpus.size_mb=1600` ran with all its processes on three cores, both builds at once.
On three seeds it failed 13, 37 and 26% of the reads, against 30, 32 and 35% before. That is within the spread of such runs. On two cores it failed 98 and 69%; the build before failed 90% on the second seed, and could not start its rotation on the first.

### What remains

Let a gateway serve a random share `1 - q` of the attempts, and let the others time out for free. The three layers then send `1 + 3q + 6q² + 7q³ + 6q⁴ + 3q⁵ + q⁶` attempts per read, of which only three have a caller that still waits.
The served attempts peak at 3.2 per read, for `q` near 0.7. So **a storm ends only if the gateway can serve 3.2 times the reads,** in whatever order, unless it can tell first attempts from retries.
With 2 per read the model gives 27% of successful reads; a run with about that rate had 31%. Duplicates are mostly hits, which is why 2.7 times the CPU time suffices and 2 times does not.
Refusals instead of timeouts cause no duplicates, but 27 of them cost more than a read. Cheaper connections would move the threshold by at most a tenth.

HTTP/2 requests have no age, and are unchanged.
