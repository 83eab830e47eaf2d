# Admission and coalescing

## Problem

The baseline collapses in `overload`: 98% of reads fail, nodes send over 30 bytes per delivered byte, and it does not
recover when demand drops ([baseline.md](../benchmarks/baseline.md)). Nodes work on reads whose clients have already left, and each
retry starts again from nothing.

## Options for the limit

| Option | Verdict |
|---|---|
| A fixed concurrency | Not built. It must suit both 20 MB/s and many GB/s. |
| Refuse while the measured queue delay is above a target | Not built. The signal is as late as the queue is long, so at twice the capacity it should alternate between a long queue and idle links. |
| In flight at most what was delivered in the last 200 ms | Chosen. Little's law then fixes the delay, deliveries clock it, and it forgets a freeze within a second. |

The window has one failure: fetches of a blob whose shards are down fill it and deliver nothing. So a fetch leaves the
window once another that began 200 ms later has finished, and one fetch per 250 ms is always admitted.

## Each mechanism by itself

`gimbal-lab bench overload --scale 0.16 --duration 30s` (16 nodes, 800 Mbit/s), with ranking and the link scheduler, on a
shared machine. Each variant removes one thing. They ran once each on seed 1, four at a time, so small differences mean
nothing.

| Variant | Goodput, % of capacity | Node bytes per byte: retries / none | Slowest 503, ms | Recovery, s |
|---|---|---|---|---|
| Everything | 129 | 0.84 / 1.04 | 605 | 2 |
| Everything, seeds 11 and 12 | 130, 129 | 0.83 / 1.03, 0.83 / 1.04 | 611, 611 | **6**, 2 |
| No window, only the memory budget | 108 | 0.92 / 2.34 | **2,018** | **never** |
| No coalescing or lingering | **83** | 1.12 / 1.11 | 611 | 3 |
| Always in order, with a 600 ms timeout | 129 | 0.78 / 0.92 | **1,016** | **9** |
| A window of 100 ms | 123 | 0.81 / 1.05 | 618 | 2 |

- Goodput above 100% is shared fetches, and this run flatters them: its corpus has 616 blobs, so a large part of it is in
  flight or lingering at any time. The row without coalescing is the admission's own result. Its links are full, and
  83% is what remains after headers, hedges and ranges rounded to stripes.
- Wrong guess: that the window is what keeps goodput up under retries. Coalescing alone does that, since a retry collects
  what the last attempt left. The window is what bounds refusals, ends the overload, and helps clients that do not
  retry: without it they get 289 Mbit/s instead of 583.
- Holding a refused read for 600 ms slows blind retries down (11 attempts per read instead of 15), but stretches 27 attempts
  to 16 s, far past the end of the overload. A short timeout alone would refuse bursts that the cluster can absorb, hence
  two modes.
- 100 ms lowered the median of background reads without retries from 255 to 149 ms. 200 ms stays, because it
  leaves more room for latency that the gateway did not cause.
- Seed 11 missed the recovery target of 5 s. The cause was not traced.

## Latency that is not a queue

`launch-churn` on the standard cluster (45 s, seed 11, once) **failed**: 7.1% of reads were refused, all in the first 20 s, and
p99 then stayed between 300 and 1,800 ms, against 52 ms in the control run. The processes used 17.2 of the 18 cores while the
links were at most three quarters full, so the run measures the machine. It still showed a flaw. When the epoch began, read
traffic fell to a tenth of capacity, which fits a window stuck at four fetches: it cannot grow while even a lone fetch takes
longer than the target.

The window's horizon is now 200 ms plus a base delay, measured on fetches that were admitted alone and lowered by any quicker
one. In virtual time, with 250 ms of latency and half the capacity in demand for 10 s, successes rose from 562 to 1,534 of
2,500, with no refusal in the second half. The base is capped at 300 ms, because a gateway at its minimum cannot tell other
gateways' queues from latency. The table above predates this change, and the standard run has not been repeated.

With it, the scaled `overload` passes every check on seeds 21, 22 and 23: goodput 135, 134 and 133%, slowest 503 after 611, 611
and 957 ms, recovery in 3, 2 and 2 s, and at most 185 MiB per gateway. The cost is a longer queue in overload: the median of
background reads without retries rose from about 250 ms to 343, 368 and 387 ms.

## Unknown sizes

The first fetch of a blob asks for 4 MiB before its size is known. Charging each a running mean at its arrival refused part
of a burst of 64 KiB blobs that needed only half a second, because all were charged the initial 1 MiB. The estimate is now
taken at admission and corrected when the record arrives.

## Slow clients

A response of up to 16 MiB is held whole, so 32 slow clients could fill a budget of 512 MiB. Charging per response would
also refuse a crowd that shares one blob. Buffers are therefore counted once, by reference, and a response that waits for
its client gives its stripes back when memory is low. Doing that always would fetch every mobile client's blob twice.

On real processes, slow clients did delay small reads. The test had 16 nodes at 100 Mbit/s, no cache, and 66 reads/s of 500 KB beside one
other kind of client at a time, all on a 2 GB blob. Each of 300 slow clients began with a fetch of 4 MiB at the priority of a small
read. A seek now begins with 0.5 MiB, and read-ahead with 1 MiB. One run each, on a busy machine:

| Other clients | p99 of the small reads before, ms | After |
|---|---|---|
| None | 26 and 8 | 10 |
| 4 streams at full speed | 22 | 25 |
| 300 seeks within 8 s, each then read at 100 KB/s | **789, and 4 of 1,000 failed** | 21 |
| 10 seeks/s, abandoned after 64 KiB | 33 | 13 |
| Two-byte ranges, 10 ms apart | 13 | 10 |

The gateway's resident memory stayed below 520 MiB before, and 410 MiB after.

## Through the edge

The same scale with `--edge deploy/nginx/gimbal.conf`, seed 11, once each. `overload` holds every check (slowest 503: 618 ms;
recovery: 1 s), but nginx evicts lazily and absorbed most of the demand, so that says little about the gateways. `launch`
has no errors, and ratios of 0.94 (background), 1.02 (cold) and 1.14 (cold, first 20 s); its handover did not finish.

So `overload` was repeated at a quarter size with nginx's cache off ([figures](edge.md#under-load-in-the-first-version)). With seed 1 the slowest refusal was
1,342 ms while a record still counted as progress, and 910 ms afterwards; recovery took 15 s both times. Two of three later seeds exceeded 1 s again, with a p99
of 458 ms. The cause was not isolated. The likely one is a read that received a stripe and then nothing for 0.9 s: each run had 100 to 260 `unavailable`
refusals among over 200,000.

## Base delay as a mean, and late refusals

The base delay was the shortest recent duration. One small fetch, or a fill from another gateway's cache, set it to nearly zero.
With 250 nodes at 5 Mbit/s on 8 full cores, the mean fetch took longer than 200 ms, so the window closed, links were a third used, and
10.4% of a launch's reads failed. As a mean by bytes that also rises while the window has room, 3.6% failed.

That version made overload worse. Fetches that ended after the 3 s freeze raised the base to its cap, and in overload the mean is
always above the base, so it stayed there. Over 100 admitted reads per run then waited 900 ms for their first stripe, and the slowest
refusal took 1,026 and 1,067 ms in two of eight runs. Now such durations are ignored, and the base falls during an overload with a
queue. The timeout is 800 ms, since a busy machine added up to 170 ms outside the handler. A record no longer counts as progress: the fault
check had found refusals after 1.8 s that way.

After this, five seeds of `overload --scale 0.25 --duration 45s` gave slowest refusals of 816, 808, 559, 543 and 618 ms, and recovery in 2 to
3 s. The 250 nodes gave 0.11% errors, with the handover's CPU governor also new.

The mechanisms again, with `overload --scale 0.25 --duration 30s`, seeds 11, 12 and 13, before that last change:

| Variant | Goodput, % of capacity | Node bytes per byte | Slowest 503, ms |
|---|---|---|---|
| Everything | 130, 128, 125 | 0.75, 0.76, 0.78 | 938, 739, 910 |
| No coalescing or lingering | 85, 86, 86 | 1.13, 1.12, 1.12 | 910, 611, 611 |
| No window | 91, 99, 90 | 1.00, 0.93, 1.01 | over 2,000 |
| Neither | **10, 9, 9** | **8.4, 9.5, 9.9** | over 2,000 |

The last row is retry amplification. The first seed's runs without a window are void, because the generator lagged.

## A convoy after the freeze

On the standard cluster, `overload` failed where the quarter size had passed: for 12 s after the freeze, refusals took up to 2 s. The
first guess was a lack of cores, but 32 did no better than 21. Timing inside the handler showed 10,000 refusals a second that took over
300 ms there. About 5,000 retries per gateway queued at the fetcher's mutex, five times each.

| `overload`, 24 or 30 s, one run each | Refusals over 300 ms in the handler, per second | Slowest at the client, ms | Unanswered, % |
|---|---|---|---|
| Before | 4,000 to 12,000, in both of two runs | 1,978 (the second run) | 2.9 |
| Refuse before the mutex if 64 wait for it, in overload only | 0 to 800 | 1,670 | 2.0 |
| The same, and 16 transports in the generator | not measured | 1,067 | 0.02 |

The rest was the same convoy inside the generator's one `http.Transport`. Early refusals cannot join a fetch, so goodput fell from 118 to
106% in the second row; it was 120% in the third. Sharding the mutex by blob was not built: the cache and the window are shared.

Three fresh seeds of 45 s on 32 cores then gave 976, **1,453** and 824 ms, with no unanswered attempt. The late refusals began 1 to 3 s
after the freeze, at 55,000 to 60,000 attempts a second.

## Where late refusals wait

A build that returned the handler's start and end in a header split each refusal into four parts. The late ones were admitted reads that
waited out the 800 ms, plus up to 400 ms before or after the handler, while the storm filled the cores. Each step below includes the
ones above it. `overload --duration 24s` on 32 cores, which also ran test suites at idle priority:

| Step | Slowest refusal by seed, ms | What the trace showed |
|---|---|---|
| The counting mutex | 1: 816 (30 s), 3: 543, 4: 808 | It passes here, but also refuses cache hits. |
| One acquisition per refusal instead of five, and no counting | 1: **1,558** | Wrong guess. 4,400 s of mutex wait in 3 s: a holder that assists the collector stops everyone, admitted fetches included. |
| Refusal without the mutex, by a filter of known blobs | 1: 929 | 130 s of mutex wait. Deferred fetches took 500 ms and then queued again. |
| No deferral in overload | 1: 565, 2: 808, 3: **1,057**, 4: 938 | A pause of the gateway raised the base delay to 300 ms at once, and fetches took 550 ms. |
| 32 KiB of garbage per goroutine (`3ea6032`, removed) | 2: 582, 3: 832 | Pauses of 400 ms remained, also in the generator, for up to 250 MiB more. |
| A gradual base delay, and 600 ms for the first stripe in overload | 3: 938, 4: 543, 5: 527 | The 938 ms was a refusal of 221 ms, which the generator read 566 ms later. |

These few runs do not separate the first row from the last by the maximum alone. The choice rests on the traces, and on cache hits never
being refused. Goodput is 114 to 119% instead of 122 to 124%, since fewer waiting reads find each other.

Holding refusals longer in a storm was not built. Each read makes its 27 attempts whatever the delay, so that would move the load
without lowering it, and keep more connections open.

## Many gateways

With 20 gateways on 25 nodes, each has fewer than four fetches. It took the others' queue for its base delay, and the minimum of
four fetches was by itself 700 ms of all links. The nodes' queue reports now decide: above 100 ms the minimum is one fetch and lone
fetches no longer raise the base, and above 200 ms it falls. Subtracting the reported queue from the mean duration was tried first.
It failed because a fetch waits for its slowest node, about twice the median's queue.

`overload --scale 0.25` with one key changed, once each on an 8-core VM; seed 11 and 45 s, but seed 12 and 30 s in the last column:

| Change | Before: slowest refusal, ms; goodput | Subtracting | Chosen |
|---|---|---|---|
| 1 gateway | 808; 148% | | |
| 8 gateways | 832; 96% | 808; 102% | 808; 100% |
| 20 gateways | **1,006**; 82% | **1,191**; 61% | 816; 88% |
| 10 Mbit/s | 808; 100% | | 808; 100% |
| Median 3 MB | 824; 136% | | |
| Batches of 8 | 808; 123% | | |
| Through nginx without its cache | 901; 126% | 532; 122% | |
| Blobs of 200 to 400 KB | **2,038**; 68%; void | | |

The last row has four times the requests. Their retries fill the 8 cores, which the generator shares, and it was not fixed. Recovery was
7 s in every seed-11 run with the standard links, sizes and arrivals, whatever the gateway count, which suggests a burst in that seed's background requests.

`slow --scale 0.25 --duration 40s`, seed 11, had a worst ratio of 1.21 at 10 Mbit/s, 1.14 with 20 gateways and 1.95 at 70% load.

## The full length

The runs of 24 s passed, and the defined 60 s did not. An attempt is also unanswered if the generator has 10,000 open and does not send it.

| Build | Seeds | Slowest refusal, ms | Unanswered, % (limit 0.1) | CPU time that the host withheld, s | Generator's cores |
|---|---|---|---|---|---|
| `00c4fd0`; the first two runs are void | 401, 402, 403 | **1,329, 1,191**, 938 | **0.31, 0.27, 0.12** | 497, 234, 130 | 4.4 to 4.6 |
| `b82d237`: the generator reads on the calling goroutine | 411 | **1,227** | **0.12** | 193 | 3.4 |
| `e05e80b`: few messages per read in overload, and 8 accept loops | 421, 422, 423 | 527, 527, 808 | 0, 0, 0 | 12, 63, 61 | |

The last two changes were made together, and the host was quieter for their runs, so neither one's gain is established. The builds were not run
alternately. With seed 411 and no other runs before it, the nodes took 6.2 cores instead of 7.4, and the backlog of retries was gone 3 s after
the freeze instead of 6.

## The collector, again

On a slower host, `1e658ad` failed all of seeds 441 to 443: the slowest refusals took **1,203, 1,773 and 1,111 ms**, although the host withheld only 4
and 25 s in the last two. So the quiet host had hidden the defect. The failure now also repeated in runs of 24 s, which made it possible to compare.

The trace showed one gateway at a time stalling, for up to 1.5 s before its handler, while the other answered and 5 cores were idle. That pointed inside
the process. Its collections took 150 to 240 ms with 15 MB of stacks, two within 0.7 s, and assists took a core.

| `overload --duration 24s`, seed 2 unless stated | Slowest refusal, ms | Unanswered, % | Gateway's peak, MiB |
|---|---|---|---|
| `1e658ad`, traced | **1,424, 1,264** | **0.12**, 0.04 | 599, 595 |
| `GOGC=400` for every process | 630 | 0 | 1,086 |
| **40 bytes of garbage per scanned byte of stack, up to 512 MiB** (`43a42b5`) | **1,089**; traced: 808, 816; seed 3: 669 | 0 | 963 to 1,006 |

Most of these short runs are void, because the storm is a large share of them. This is nearly the rule of `3ea6032`, which had been removed for lack of a gain
on a host where neither build failed. A gateway with few connections is not affected. The one run above a second shows that the margin is still small.

Run alternately on a faster host (24 s, seeds 461 to 463), neither build failed, and there is no clear gain: 938, 565 and 565 ms for `1e658ad`, and 532, 527 and
808 for `43a42b5`. The cost is about 400 MiB. On the slower host, the [full runs](../benchmarks/first-benchmarks.md#the-other-scenarios) went from three failures to three passes, though
with other seeds and not alternately.
