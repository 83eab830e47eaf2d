# Making a rotation invisible to reads

The governor, offload trials and dial pauses of this entry were later removed; see [handover-streams.md](handover-streams.md).

## Problem

The traffic classes of [bandwidth.md](bandwidth.md) kept handover out of the reads' queues, yet `churn` broke its limit of 3: the
worst epoch of a quarter-size run had a ratio of 2.5 to 6.4, and the standard cluster 14. Pairs of 18 KB moved at a fraction of
the link's rate.

## Method

*Quarter* is `gimbal-lab bench churn --scale 0.25` for 20 to 40 s, one seed per 8-core VM. A VM's speed varied by up to a factor
of two, also between runs. *Standard* is 100 nodes for 20 s on 21 cores, of which the control run alone uses 9 to 10. Builds with
one change removed were patched outside the repository. So was a trace of every read's latency and of `/proc/stat` in steps of
100 ms. Other work made the read path cheaper during these runs, so only the figures within one table are comparable.

## The cause was CPU, not links

- For 300 to 500 ms after each epoch start, the machine had no idle time, and the median read took up to 160 ms instead of 16.
  Of the nodes' CPU in that second, 23% was TLS handshakes, 6% scans and 6% heartbeats. The rest was spread thinly.
- Within a handover the median still doubled. The time from a read's start to the node's handler rose from 3 to 10 ms at p90.
- **Wrong guess:** that this was the downlink's queue. With all downlinks uncapped it was 8.7 and 9.1 ms. A quarter of the unused
  credit, grants twice as large and cubic instead of BBR changed nothing either. Writes of 4 ms raised it to 14 ms and saved no CPU.
- In the standard cluster the burst fed itself. Each node dialed its 100 peers once per class. Sources that waited for a handshake
  or a core looked stalled, their queues went to symbol repair, and that dialed 43 more peers.

## The sequence

| Build | Quarter: worst epoch on four VMs | Standard: ratio, first handover (one run) |
|---|---|---|
| Before | 6.4, 5.4, 3.7, 6.0 | |
| Paced polls and dials, digest hash, no rescans, reports once a second | 3.8, 4.2, 2.9, 7.8 | |
| and batches, start delay, offers after advice, one thread per node | 1.5, 1.7, 1.9, 1.7 | 14.1, 21.8 s |
| and one connection between nodes, governor on timer lateness | 1.5, 2.4, 1.5, 1.5 | 2.4, 13.6 s |
| and governor on the wait for a core | 1.3, 1.4, 1.6 | 1.8, 13.4 s |

The third row passed at a quarter of the size and hid the failure: 25 nodes are already connected to each other, and had more
cores per node.

## Each change by itself

Each row removes one change from the build of the last row above, run alternately with it.

| Quarter, three VMs | Read p99, ms | Ratio | Idle capacity used |
|---|---|---|---|
| All changes | 87, 108, 110 | 1.30, 1.28, 1.61 | 70%, 52%, 50% |
| No governor | 100, 131, 106 | 1.47, 1.56, 1.45 | 73%, 63%, 74% |
| Offload trials while most nodes are sources, and no priority for symbols | 80, 124, 88 | 1.20, 1.49, 1.21 | 69%, 69%, 64% |

| Standard, seeds 1 and 2, no control run (its p99 is 31 ms) | Read p99, ms | First handover, s | Node cores |
|---|---|---|---|
| All changes | 53, 58 | 13.3, 17.8 | 10.3, 9.5 |
| No governor | 99, 106 | 14.1, 15.9 | 13.2, 12.6 |
| A connection per class, and helpers at random | 58, 58 | 16.0, 18.7 | 10.9, 10.3 |

| Quarter with 1% of the slots moving every 3 s, three VMs | Read p99, ms | Node cores |
|---|---|---|
| All changes, first run | 73, 85, 77 | 2.19, 2.37, 1.99 |
| All changes, second run | 69, 91, 76 | 2.04, 2.27, 2.04 |
| No start delay | 76, 91, 73 | 2.03, 2.02, 1.94 |
| Digests always sent | 69, 88, 73 | 2.20, 2.30, 1.97 |
| Reports, advice, acceptances and offers at their old rates | 65, 101, 79 | 2.12, 2.67, 2.27 |
| Every partition rescanned at once | 71, 112, 76 | 2.15, 2.79, 2.44 |

With the governor in place, no other single change moves the p99 by more than the noise: the governor turns spare CPU into
handover speed instead. The start delay costs about 0.5 s per epoch. It stays because it came with the step that removed the
spike, but its own gain is not established; nor is that of the limit on trials. The digest hash cut control traffic from 0.4 to
0.2 MB/s, together with the other changes of its row. The pacing of signature checks was not measured by itself.

## The governor

A receiver limits the rate at which it starts transfers while the CPU is contended.

| Signal and rule (standard, seed 1, one run each) | Ratio | Idle capacity used | What went wrong |
|---|---|---|---|
| Timer lateness over 2 ms, fixed steps (657c194) | 2.40 | 66% | It reacted too late. |
| The same over 1.2 ms | 2.28 | 45% | The first 3 s ran unlimited and set the p99; single nodes then stayed throttled. |
| Slow start, steps in proportion (ece1fb6) | 2.35 | 63% | It oscillated. |
| **The threads' wait for a core over 0.25 ms** | 1.76 | 64% | |

Go rounds its sleeps to milliseconds, so lateness ranged only from 0.5 ms (idle) to 1.4 ms (saturated), from ten samples. The
kernel's wait per wake-up ranged from 0.04 to 0.66 ms, over thousands. Reads' p97 was 28 ms at a wait of 0.1 ms, 38 at 0.24, 45 at
0.3 and 71 at 0.66. Lateness remains as a second signal, since the kernel does not see goroutines that wait inside a process.
Noisy pressure from other processes later starved a repair; [check.md](check.md) has that case.

## Symbol offload

A quarter of a reshuffle came from symbols, although 4% of the sources were slow, and serving them took 12% of the nodes' CPU.
A trial gained by taking bandwidth from other receivers, and its small replies waited behind whole copies.

- Allowing trials only with at most three sources left (9c015ae) lowered the share to 14%, but still began while every uplink
  was busy. The rule is now that at most half of the members are sources.
- A helper that supplies only primary symbols reads a third of its pair, and transforms are cached. In `outage`, serving symbols is
  still 31% of a node's CPU, half of it in `pread`. That follows from the code: 43 helpers read about 29 times the restored bytes.
- Scrub costs 0.7 CPU s/GB, or 0.14% of a core at its lowest rate. It was left alone.

## Small pairs

**Wrong guess:** one call per pair. The receiver read its socket late while it verified pairs, took that for a queue on its link,
and cut its credits. The delay now ends at the kernel's arrival time (`SO_TIMESTAMPNS`).

One of eight single-threaded nodes is replaced; blobs have 200 KB; three VMs.

| Build | 160 Mbit/s, line rate 17.9 s | Uncapped, 40,000 pairs, s |
|---|---|---|
| Arrival time and batches | 21.3, 23.5, 21.4 | 11.6, 16.0, 9.6 |
| Time of the read | 26.7, 27.3, 25.7 | 24.6, 25.5, 24.1 |
| One call per pair | 21.1, 21.3, 21.0 | 14.7, 15.5, 12.7 |

The factor of eight in [scale.md](../benchmarks/scale.md) did not repeat on one machine: the worst was 1.5.

## Uncapped

One of four nodes with 11 threads is replaced, on 21 cores, with the standard corpus in memory-backed files. The rate holds at
2.0 to 2.5 GB/s. With the index sync, the ramp and the last report, 4.7 GB took 3.4 s and 2.4 GB took 1.9 s (one run each).

Writers that met on one file spun on its lock in the kernel. Queueing them in the process shortened the 4.7 GB from 4.2 s, and 2.4
GB on an 8-core VM from 7.6 and 7.0 s to 6.1 and 5.3 s (4.8 and 4.9 s without the governor). That VM is limited by first writes to
its memory: `dd` reached 0.4 to 0.7 GB/s. The memory of these runs was written and freed just before. No real disk was measured.

## Without classes and pacing

This build has no uplink scheduler, credits, disk priority or governor. All runs are at a quarter of the size.

| Scenario | Build | Control p99, ms | Test p99, ms | Failed reads |
|---|---|---|---|---|
| `churn` | with | 67, 84, 69 | 87, 108, 110 | none |
| | without | 131, 164, 131 | infinite; the median is 357, 537, 482 | 9%, 12%, 11% |
| `outage`, first 24 s | with | 73, 57, 49 | 123, 143, 86 | none |
| | without | 117, 109, 106 | 333, 340, 257 | none |

## The first result

| Quarter, new seeds | Result | Target |
|---|---|---|
| `churn`, worst epoch | 1.37, 1.49, 1.49 | below 3 |
| `churn`, overall | 1.32, 1.43, 1.40 | 1.35 |
| `churn`, idle capacity used | 68%, 46%, 71% | 80% |
| `launch`, handover over its line-rate time | 1.79, 1.85, 1.57 (standard: 1.36) | 2 |
| `outage`, ratio during repair | 1.53, 1.91, 1.76 (standard: 2.4) | 2.5 |

- **Idle capacity misses its target.** The middle of a handover fills the uplinks, but the ramp takes 2 s and the tail 3 to 6 s of 12
  to 20. The tail is sources with more clips than average, and nodes that the governor slowed more than others: it has no rule
  that evens out their rates. Without the governor and its ramp, one VM reached 80%.
- **Handover costs about 55 CPU s/GB on these links**, mostly wake-ups and system calls for writes of 8 to 11 KB. At full speed the
  standard cluster would need about 20 cores.

## False stalls and the shaper's burst

On 32 cores the standard `churn` still had a ratio of 1.8 to 2.1, and used 46 to 65% of the idle capacity. These runs use that cluster for
18 to 30 s, on a VM that runs nothing else. Variants were switched by temporary variables, and ran **once each** unless a cell has
several values. The p99 of such a run varies by about 10%, and by more when the host withholds CPU time.

**Healthy sources were judged stalled.** A source serves about 15 receivers, at 170 KB/s each, so one 290 KB group of a clip takes
nearly the whole stall timeout of 2 s. Of an epoch's 1,900 MB, 300 to 720 came from symbols, where the slow sources hold 95. The median read
rose from 22 to between 27 and 45 ms in those seconds. The timeout now follows the batch's size, which leaves 100 to 230 MB. **Wrong guess:** offload
trials; they moved 9 MB.

**Handover emptied every token bucket.** The kernel shows a backlog only once the shaper's burst of 4 ms is spent, so the scheduler always spent it, and
reads lost it. A pacer now models a link without a burst, and sends repair and handover when that link is idle.

| Seed 1; the control p99 is 31.5 ms | Read p99, ms | Idle capacity used | Node cores |
|---|---|---|---|
| Before (the host withheld 6% of the CPU time) | 64.5 | 59% | 13.0 |
| No governor | 87.0 | 66% | 15.7 |
| and only the pacer, at the inferred rate | 54.5 | 68% | 15.9 |
| and only writes and grants of 16 KB | 59.0 | 71% | 14.3 |
| and both | 49.8, 69.9 | 72%, 65% | 14.6, 15.2 |
| Both, with the governor | 48.3 | 71% | 13.4 |
| Writes of 24 KB and grants of 48 KB, start at half the link, half the start delay | 56.1 | 77% | 14.7 |
| Stall timeout by size, pacer at 85%, grants of 32 KB, start at half the link, no governor | 40.0 | 74% | 12.5 |
| Stall timeout by size, pacer at 95%, grants of 16 KB, start at half the link, 40% of the start delay | 43.3 | 79% | 12.9 |

| Other seeds | Ratio | Worst epoch | Idle capacity used |
|---|---|---|---|
| Before (21e0ba2), seeds 2 to 4 | 2.90, 1.85, 1.99 | 3.50, 2.15, 2.24 | 57, 65, 68% |
| Alternately with it: grants of 16 KB and a start delay of 3 ms per member | 1.49, 1.61, 1.61 | 1.63, 1.89, 1.99 | 71, 72, 73% |
| Grants of 16 KB and the old delay (875beb9), seeds 5 to 7 | 1.71, 1.69, 1.55 | 2.22, 2.01, 1.75 | 63, 64, 67% |
| **The old grants and delay (8e46afe)**, seed 4 | 1.83 | 2.79 | 71% |

The last two rows have a faster read path, with a control p99 of 27 to 31 ms instead of 31 to 37. Their test p99 is 44 to 52 ms, against 61 to 94 before.
The host withheld 1 to 6% of the CPU time in the runs with a worst epoch of 3.50, 1.63, 2.22, 2.01 and 2.79.

What was not kept:

- **Grants of 16 KB** (875beb9, removed in 8e46afe). The credit rate grows once per three writes, so a downlink whose rate had returned carried 2.1 MB/s
  in the next seconds instead of over 4.5. They probably gain 0.1 to 0.2 of the ratio, and need a growth that follows time.
- **A shorter start delay** gains about 3 points of idle capacity, but puts the epoch's work into a launch's first second. With it and unpaced writes
  of 16 KB, a quarter-size `launch` had a p99 of 109, 117 and 81 ms against 90, 89 and 82.
- **Unpaced writes of 16 KB** alone: 106, 115, 105 and 123 ms against 93, 89, 81 and 117. With large writes only under pacing it is 150, 115, 80 and 94
  against 109, 107, 91 and 97. The standard `launch` did not change even with them: 37, 51 and 44 ms against 43, 51 and 41.
- **Pacing at all times** changed nothing in `churn` (43.3 against 44.6 ms). It is on only while most members are sources, since reads can avoid a few.
- Without offload trials, the tail is 0.4 to 0.9 s longer at the same p99. A pacer at 80% uses 58% of the idle capacity, and gains nothing (46.9 ms).

A quarter-size `outage` was repaired in 54, 55 and 57 s against 54, 62 and 63 with the second row's build, at the same p99.

Two changes of the governor were removed again. Copies started at half of the link instead of a tenth (`875beb9`). And waits for a core were ignored
while under 55% of the cores' time was used (`4e00b41`), because in the [fleet](../benchmarks/scale.md) neighbours' reads had held receivers at a tenth of their links.
With both, a full-length `launch-churn` at `00c4fd0` had background ratios of **3.24** and 2.47, and cold ratios of **3.57** and 2.63 (seeds 401 and 402). In each epoch's first or second
second, all nodes copied at once and filled the cores, and the median cold read took up to 91 ms. Seed 402 for 50 s, once each:

| Governor | Background p99, ms | Cold p99, ms | Handovers, s |
|---|---|---|---|
| Both changes (the 120 s run) | 45.1 | 67.8 | 9.0 to 16.3 |
| Only the rule for idle cores | 43.8 | 55.0 | 11.5 to 14.3 |
| **Neither** | 40.8 | 49.3 | 11.1 to 13.1 |
| Neither, and a target wait of 150 µs instead of 250 | 36.6 | 46.9 | 13.4 to 17.1 |

The last row was not chosen, since its effect on a launch's handover and on repair is unmeasured. The fleet's slow handover on busy machines therefore remains.

## The roofline

**Ratio.** A simulation with 5% slow links, a 2 ms queue, and neither CPU time nor a shaper's burst gives 1.23, so the target of 1.35 leaves about 3 ms
for everything else. The measured 1.5 to 1.8 is 8 to 16 ms above that floor.

| Cause | Evidence |
|---|---|
| Slow uplinks | The `slow` scenario has 1.1 to 1.2 without a handover. They were not removed from `churn`. |
| Queues and spent tokens | The pacer alone took the p99 from 87 to 55 ms, and larger grants with fewer symbols to 40. A paced write still takes 2.7 ms of the burst. |
| Reads sent to a node that lacks the pair | Not counted. Read bytes rise by under 1% over the control run. |
| Shared cores | The cluster uses 19 to 20 of 32 cores instead of 10 to 11. Quiet seconds of a handover have a p97 of 28 to 35 ms; one or two seconds of a run have 45 to 80, and set the p99. One is an epoch's start. The others, 18 to 21 s into most runs, were [compaction](store.md#compaction-during-a-handover). |

Handover costs 47 CPU s/GB on these links (55 before), and about 8 when uncapped, so five sixths of it is per message. A quarter-size profile from before these changes has
no large item. Its shares are of the Gimbal processes' samples, reads included:

| Part | % |
|---|---|
| Receiving: socket, records and frames | 20 |
| Sending | 16 |
| Go scheduler | 14 |
| Request handlers, a third of it symbols | 13 |
| Verifying and storing copies, two thirds of it writes to new memory-backed pages | 11 |
| Kernel packet processing, partly within the rows above | 19 |

The best run, 1.27, shows the headroom: it needs large grants, and a run without slow seconds.

**Idle capacity.** Reads leave about 250 MB/s, and an epoch moves 2,050 MB with headers, so 80% means a handover of 10.1 s. It takes 11 to 14.

| Part of an epoch | Measured | Lost, s |
|---|---|---|
| Start delay, index sync and ramp | 125 to 145 MB in the first second | 0.5 to 0.8 |
| Middle | 210 to 240 MB/s; the pacer gives up the rest | 0.7 |
| Tail | The median receiver ends after 8.3 to 9.6 s, the last after 10.7 to 14 | 2 to 4 |
| Last report | 0.2 to 0.3 s | 0.3 |

The planner balances slots, not bytes, and a fifth of the bytes is in about ten clips. The mean node receives 19 MB and the largest 29 to 39, and sources draw
from the same slots. If no work moved between nodes, that would limit the use to 49 to 66%. Reads that avoid busy sources and symbols for the last groups lift it to
63 to 73%. Reaching 80% needs a planner that knows the slots' sizes, or reads that avoid the largest sources from the start; neither was built. The imbalance shrinks as a node holds more blobs.

**Uncapped.** One of four nodes receives 4.7 GB in 3.10, 3.31 and 2.69 s (b12d40a, seeds 5 to 7, 32 cores, memory written and freed just before): 1.52, 1.42 and
1.75 GB/s. The rate holds at 2.05 to 2.4 GB/s, and about 1.1 s is fixed: 0.5 s for the epoch, the index sync and the lab's polling, and the rest for the ramp. By that model the
average passes 1.9 GB/s from about 10 GB up. The one larger run, 18.8 GB into memory that the VM had never written, took 23.8 s and does not confirm it. Doubling the credit rate until its first
cut (875beb9) gave 2.89, 2.71 and 2.90 s, within the noise, and was removed.

On another host, `f93127d` took 3.72, 3.93 and 4.78 s. Alternate runs there took 4.12, 4.34 and 3.32 s for b12d40a, and 4.34, 4.57 and 4.34 s for `f93127d`, whose last run
shared the cores with the test suite. So the host explains most of the difference, but the newer code was slower in every pair. The cause was not examined.

```yaml
name: uncapped        # gimbal-lab --dir /dev/shm/lab bench uncapped.yaml --seed 5 --skip-control
duration: 5s
settle: 20s
cluster: {nodes: 4, standby: 1, link_mbit: 0, gateways: 2}
background: {load: 0, requests_per_second: 1, upload_share: 0}
events: [{action: replace, at: 0s, share: 0.25}]
checks: []
```
