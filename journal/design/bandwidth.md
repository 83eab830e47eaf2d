# Sharing links between reads and handover

## Problem

With FIFO connections, handover fills the kernel's queues. At 50 Mbit/s and 50% read load, a node that also served one
handover answered reads in 2.2 s at the median, and a node that received from five sources in 35 ms, against 0.6 ms.
Nobody tells a process its link's rate, and the rate can fall tenfold at any time.

## Method

*Link tests* used a small program on `internal/rpc`, not kept in the repository: one process per namespace, `tbf` links of
50 Mbit/s (4 ms burst, 50 ms queue), BBR, Poisson reads of 12 or 24 KB for half the link, and four 100 KB handover calls in
flight per source. Each variant ran three times for 8 s, side by side with the others, with the mechanisms switched by
temporary variables. `internal/rpc/bandwidth_test.go` has the same arrangements in virtual time.

*Cluster runs* used `gimbal-lab bench --scale 0.3` (30 nodes, seed 1, 14 to 25 s) with the ranking read policy, **once each**, on 18
cores of a machine whose load average from other work was 25 or more. Their latencies and CPU times are inflated, and small
differences mean nothing.

## Each mechanism by itself (link tests)

| Case | Variant | Read p50, ms | Read p99, ms | Handover, MB/s |
|---|---|---|---|---|
| Reads only | scheduler | 0.5, 0.6, 0.8 | 12.6, 12.8, 46.8 | |
| | no scheduler | 0.5, 0.6, 0.8 | 12.4, 12.5, 12.9 | |
| Source; 2.9 MB/s idle | neither mechanism (one run) | 2,217 | 3,455 | 4.67 |
| | credits only | 2.1, 2.1, 2.2 | 17.0, 18.8, 19.8 | 1.35, 1.40, 1.48 |
| | **scheduler, 2 ms writes** | 5.5, 5.5, 5.6 | 17.5, 17.9, 18.0 | 2.83, 2.84, 2.84 |
| | 5 ms writes | 7.1, 7.1, 7.3 | 19.9, 20.4, 20.5 | 2.85 |
| | 10 ms writes | 9.3, 9.7, 9.9 | 21.8, 24.3, 24.5 | 2.85, 2.86, 2.86 |
| | cubic instead of BBR | 5.5, 5.5, 5.6 | 17.8, 17.9, 18.0 | 2.84 |
| | reads not paced | 5.1, 5.2, 5.3 | 17.0, 17.4, 18.5 | 2.84, 2.84, 2.85 |
| Source slowed tenfold; 0.3 MB/s idle | credits only | 35, 38, 38 | 197, 216, 373 | 0.15, 0.15, 0.17 |
| | **scheduler** | 45, 47, 47 | 153, 156, 158 | 0.30, 0.31, 0.32 |
| Receiver of five sources | no credits | 34.3, 34.4, 34.6 | 54.8, 55.7, 56.7 | 5.90, 5.92, 5.95 |
| | **credits** | 1.2, 1.6, 1.8 | 14.5, 16.3, 16.4 | 5.70, 5.70, 5.75 |

- The 46.8 ms run did not repeat, and its cause is unknown; the load average was above 300.
- Delay-based credits alone protect the p99, but use half of the idle capacity. The scheduler uses 97% of it.
- That costs reads 5 ms: about 1 ms of queue, and the shaper's 4 ms burst, which an idle link would have saved up.
- Pacing reads gains nothing in this test, which has one client and reads of equal urgency. It stays because it is what lets an
  earlier read overtake, a cancel take effect, and the queue report be true. Its gain in a cluster was not measured by itself.
- The congestion control made no difference, so the host's default stays.

## Uplink: the kernel's backlog

The signal is the bytes that the kernel still holds for the link (`SO_MEMINFO`, `SIOCOUTQ`, `SIOCOUTQNSD`), which is the delay
multiplied by the rate. A timed pacer would need the rate before it could act, and a low estimate would slow reads. Acknowledgements
from the receiver would add the reverse path's queue and its CPU to the signal. Neither was built. The backlog is a closed loop:
with a wrong rate estimate, only the size of a write is wrong. Bytes that stop draining (a dead neighbour's address resolution)
are ignored after 30 ms, or they would block the whole uplink.

## Downlink: designs that lost

These were not committed separately.

| Design | Result | Replaced by |
|---|---|---|
| Cut the rate by 10% in every interval with a queue; grow fast | 4.9 MB/s and a read p90 of 17 ms: it cut repeatedly for one queue, then overshot | Cut once to the arrival rate, pause until the queue drains, grow from 0.5%: 5.75 MB/s, 7 ms |
| Grow whenever a sender is out of credit; 4 KiB of standing credit; no limit on total unused credit | The rate reached 3 times the link's. In a reshuffle with symbol repair, the downlink queue was 24 ms at p99, with 109 drops | Grow only near the arrival rate; 512 bytes; 12 ms in total: 7 ms, 1 drop (changed together) |
| Measure the round trip from a grant to its data | It included a slow sender's queue, so two slow nodes held all credit: most receivers were about half done after 12 s | The kernel's minimum RTT, and small grants for slow senders: the bulk ended in 8 s |
| One total for fast and slow senders | 1.8 of 6 MB/s with three slow senders (virtual time) | Two totals: over 5.1 MB/s |
| A third of the unused credit (two grants of 2 ms, remembered for 120 ms) | Queue p99 3.8 ms instead of 8.0, but handover took 15.2 s instead of 11.1, and reads did not improve | not adopted |
| Treat all delay as a queue | Path jitter of 1 to 80 ms held the rate at 32 KB/s (found by the simulation) | Tolerate delay that cuts do not remove |
| Forget earlier cuts at any rate | Jitter that began after the connections did held the rate near its minimum: 84, 117 and 82 KB/s (simulation seed 201075) | Below 128 KB/s, keep counting them: 403, 366 and 437 KB/s |

Ignoring one round trip of delay is a precaution for jittery paths. Its gain was not measured.

## Slow sources (cluster runs)

| `churn`, line rate 3 s | Handover, s | Idle capacity used |
|---|---|---|
| No slow node | 8.0, 9.5 | 84% |
| Two slow uplinks; symbols only after a trial | 13.6, 17.0 | 55% |
| Symbols as soon as a source reports a slow link | 16.6 | 59% |
| and cancel its last copies in flight | 7.6 to 11.7 (five epochs) | 76%, 77% |

The first change alone moved the bulk in 8 s, but each of 30 receivers still waited for 256 KiB from the slow link.
The first two rows have an earlier version of the credits.

## Replacement (cluster runs)

In `launch`, healthy receivers finished in 1.59 times the line-rate time (33.2 s against 21 s), and in 1.63 times without the crowd.

One connection is encrypted and copied by one core at each end, so handover uses up to four once the credit rate is high.
One of four uncapped nodes was replaced, with its data in memory-backed files:

| Corpus | One connection | Four connections |
|---|---|---|
| 95% of bytes in clips; 12 threads per node | 0.73 GB/s | 2.2 GB/s (5.63 GB in 2.51 s) |
| Standard sizes; default threads; a busier machine | 0.5 GB/s | 0.8 GB/s, limited by the receiver's CPU |

## Queues that are not the link's

The backlog is summed over all sockets, which is right for one FIFO. A host may also keep a queue per flow, or per receiver as the lab does for
a gateway without a capped link. An upload to a slow node then held up fills, and the first fix exempted a gateway's reads from scheduling
([launch.md](../benchmarks/launch.md)). Two general rules replace that exception.

**A class waits only for its own lane and the more urgent ones** (`d940346`). The others hold at most a write each, so this adds no queue. Read
p99 in ms, on seeds 451, 7301 and 7302, with `--duration 20s --skip-control` on one 8-core VM, alternately:

| | `gateways --scale 0.2` | `launch --scale 0.25` |
|---|---|---|
| Fills not scheduled | 161, 127, 173 | 112, 155, 57 |
| Scheduled by lane | 90, 76, 101 | 76, 242, 53 |

That commit also took the endpoint's mutex off every call, and made the pacer use the one definition of a limited link. Neither was timed alone.

**An upload may overtake** (`d6dc52a`). Every 20 ms one write ignores the other uploads' backlog. If it leaves at once while earlier bytes remain, the queues
are separate, and for a second each upload waits only for its own. Uploads of 200 KB, 16 at a time, to 16 nodes at 40 Mbit/s, once each:

| | 300 uploads | 100 uploads, five nodes at 4 Mbit/s |
|---|---|---|
| One backlog | 15.3 s | 26.5 s |
| With overtaking | 6.2 s | 4.8 s |

What it costs reads, in the two scenarios above, on seeds from 7331:

| p99, ms | Without | With |
|---|---|---|
| Reads in `gateways`, where a gateway has one queue | 137, 195, 124, 103, 89 | 195, 195, 121, 94, 91 |
| Reads in `launch` | 59, 58, 150 | 59, 76, 153 |
| Uploads in `launch` | 866, 724, 938 | 287, 368, 231 |

## The size of a read's write

A copy of 200 KB left in four writes of 64 KiB. Raising that to 256 KiB for every link that is not limited failed two tests: the backlog is measured
between writes, so a slow link was never found. The size now rises only once 64 KiB have left within 0.5 ms, and falls at the first backlog.

## The pacer, again

`churn --scale 0.25 --duration 30s --skip-control`, seeds 7311 to 7314, alternately, after the streamed handover:

| | Read p50, ms | Read p99, ms | Idle capacity used, % |
|---|---|---|---|
| Paced while most members are sources | 23, 23, 25, 23 | 139, 146, 199, 143 | 73, 69, 70, 72 |
| Never paced | 25, 28, 25, 33 | 166, 143, 164, 226 | 79, 79, 76, 73 |

It costs five points of idle capacity and lowers the median, and these runs do not resolve the p99. It stays, on the earlier runs at full size.
Pacing always, without the switch, left handover 70 to 80% of a link with few reads in virtual time, and failed two tests.

## What remained

[handover.md](handover.md) follows these up.

- **`churn` misses its ratio** of 1.35 in these runs: 2.0 and 2.5. Without slow nodes, the seconds within a handover had
  ratios of 0.9 to 1.7, about 1.25 at the median. The p99 comes from the second in which an epoch starts, when all nodes scan, dial and
  report at once and saturate the shared cores for 200 ms. My first guess, the downlink queue, was only part of it.
- **`launch` failed its ratio** in the run above: 6.2 (p99 281 ms against 45 ms), with no errors. Without the crowd, the p99 was 90 ms.
  The cause was not isolated.
- **Small pairs** of 18 KB moved at 25 of 160 Mbit/s in a run on several machines, before the disk priority ignored single slow
  reads. In virtual time the transport alone fills 95% of the idle capacity of such a link, so the limit is probably elsewhere.
- **A wake-up costs more than the bytes.** Handover at 2 ms per write about doubles the nodes' CPU (3.2 to 6.8 cores).
