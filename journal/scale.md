# 1,000 nodes and 80,000 reads a second

The question was whether anything in Gimbal grows faster than the cluster. On many machines, every figure is from one run. Those runs used
the read policy, cache, admission and link scheduler as they were shortly before they were committed, so no commit
reproduces them exactly. No run had a wrong answer.

## Set-up

`gimbal-lab bench fleet --set cluster.mtu=32000` on AMD EPYC VMs of 6 cores, with data on tmpfs. A VM had either one
gateway and its load generator, or 7 to 10 nodes, each behind a kernel link of 160 Mbit/s. Blobs are 200 KB. The
background is 50 uniform reads/s per node, half of its link. The crowd adds 30 reads/s per node, of 300 fresh blobs per
1,000 nodes. At the start of the test run, 10% of the nodes are replaced and 5% become ten times slower.

The VMs reach each other through user-space tunnels, with round trips of 2 to 3 ms. A tunnel took 0.4 to 0.9 of a core
and cannot use more than one, and processors differed in speed. Latency and CPU here are worse than on a real network.

## Throughput is linear

Links at 60 Mbit/s, cold demand at 1.2 times their capacity, no retries, 15 s, and one gateway VM and 1.1 node VMs per
10 nodes:

| Nodes | Delivered, Gbit/s | Per node, Mbit/s | Of linear | Slowest refusal |
|---|---|---|---|---|
| 100 | 6.09 | 60.9 | 100% | 78 ms |
| 300 | 18.0 | 60.1 | 99% | 611 ms |
| 1,000 | 59.0 | 59.0 | 97% | 624 ms |

The links were full at every size. Delivery can exceed them because 1 to 3% of reads hit the cache or joined a fetch.

## The launch

| Nodes | Gateway + node VMs | Seconds | Reads/s | Control p99 | Test p99 | Ratio | Failed in the test run |
|---|---|---|---|---|---|---|---|
| 100 | 10 + 11 | 20 | 8,006 | 27 ms | 77 ms | 2.87 | 0 |
| 100 (disturbed) | 10 + 11 | 30 | 8,017 | 102 ms | 102 ms | 1.00 | 0 |
| 300 (disturbed) | 30 + 33 | 30 | 24,061 | 150 ms | 123 ms | 0.82 | 0 |
| 1,000 | 100 + 110 | 30 | 76,504 | infinite | infinite | | 4.4% (void) |
| 1,000 | 100 + 154 | 30 | 78,618 | infinite | infinite | | 1.8% (void) |
| **1,000, fewer requests** | 120 + 134 | 25 | **79,979** | 107 ms | 131 ms | **1.22** | **0** |
| The same, one machine destroyed | 120 + 134 | 20 | 79,889 | not run | 183 ms | | 0.005% |

Caches served 35 to 39% of the reads. VMs were being added to the network during the two disturbed runs, whose ratios
mean nothing.

**The first two tries at 1,000 nodes failed, with 5 to 6% errors even in the control run.** The first guess was the node
VMs' tunnels, at about 88% of a core. Forty-four more node VMs did not fix it. Results by host then showed that about a
tenth of the gateway VMs, which had next to no idle CPU, had nearly all the failures. There, refusals brought 27-fold retries
from a generator on the same cores, which kept the gateway short of CPU.

The gateways' counters showed why they were so busy: 41 requests per cold read, where 22 suffice. Before it knew a blob's
size, a read spread three stripes over different nodes, and these blobs have one. With the stripe count learned from
recent reads it is 23. That and 20 more gateways came together, so their shares of the gain are unknown. Gateway CPU in
the control run fell from 166 to 134 cores, and node CPU from 313 (on more VMs) to 262.

**The ratio of 1.22 is too low.** That control run had not settled after the corpus upload: its first second had a p99 of
1.9 s, and 618 reads (0.05%) failed in its first 8 s. Its last 10 s had 66 to 106 ms per second. The test run had 242 to
463 ms in each of its first four seconds, while 120 caches each fetched the fresh blobs and the epoch began, and
74 to 135 ms from the sixth on. Against the settled control it is about 1.7 overall, and 3 to 6 in those four seconds. The
scenario's warm-up is now 20 s instead of 10; that has not been run.

**The destroyed machine** had 8 nodes and went 6 to 8 s into the run. The p99 of the seconds from 6 on was 113, 183, 109
and 99 ms, and no background read failed after the fourth second. The failures belong to the unsettled start.

**Handover of small pairs misses its target.** Pairs of 18 KB moved at about 25 Mbit/s per receiver or less, on links of 160. The
one handover that ended within its run took 25 s, eight times its line-rate time. [handover.md](handover.md) has a likely cause.

## What grows with the cluster

| | 100 nodes | 300 | 1,000 |
|---|---|---|---|
| Ready, s | 3.2 | 4.3 | 8 to 11 |
| Node memory in the control run, MiB | 61 | 66 | 76 |
| Gateway memory, MiB (cache: 20, 60, 200 MB) | 103 | 189 | 533 |
| Gateway file descriptors | 365 | | 2,192 |
| Controller memory before / during the rotation, MiB | 63 / 79 | 99 / 135 | 222 / 388 |
| Controller cores during the rotation | 0.23 | 0.40 | 0.54 |
| Control traffic per node, kbit/s | 112 | 53 | 30 |
| Call that starts a rotation, s | 0.9 | | 2 to 4 |

Only gateway connections are quadratic: two per gateway and node, 260,000 here, each with a TLS handshake. Reads are then
spread so thinly over connections that each sliver is its own packet and wake-up. A node's peers stay near 130.

## 1,000 nodes on one machine

Start-up meets its target, and **the launch does not**. A first try on 18 cores of a busy VM was ready in 59 to 95 s and failed 90% of
its reads. The runs below are `gimbal-lab bench launch-1000 --duration 30s` at `b770f63` on an idle 32-core AMD EPYC VM, with
`background.load` and `crowd.load` scaled together. The 1,100 nodes were ready in 17 to 19 s, and once in 26 s.

| Load | Seeds | Control p99, ms | Background ratio | In the first 20 s | Failed reads, % | Cores: control, test |
|---|---|---|---|---|---|---|
| Full | 101, 102, 103 | 317, 299, 311 | infinite | infinite | 1.2, 1.1, 0.9 | 15, 28 |
| Half | 101, 102, 103 | 314, 323, 320 | 10.5, infinite, 7.1 | 12.3, infinite, 7.5 | 0.20, 0.65, 0.07 | 8, 24 |
| Quarter | 101, 102 | 320, 317 | 1.66, 3.91 | 1.75, 4.77 | 0, 0.012 | 5, 21 |

The earlier `3c254a8` had ratios of infinite, 3.7 and 2.0 at these loads with seed 11. So a quarter of the load passes the limit of 3
in two runs of three, and no load that was tried passes in all. No answer was wrong. In the runs that refused reads, the slowest refusal
took 1.0 to 1.8 s, which breaks the limit of 1 s. At full load, the control run already fails some uploads.

**The rotation is the cost.** The nodes use 12 to 14 more cores in the test run at every load, while handover moves only 90 to
240 Mbit/s. A hundred receivers on 5 Mbit/s links get their data in writes of 8 KB, or in far smaller symbols, and each
message wakes a process with cold caches. A profile of a quarter of the cluster on 8 cores, at quarter load, has no large item:

| Part | % of busy samples |
|---|---|
| Transport: frames, records and socket calls | 16 |
| Go scheduler and monitor thread | 16 |
| Kernel receive path and interrupts | 17 |
| Request handlers, two thirds of it symbols for repair | 7 |
| Index sync | 5 |
| TLS handshakes | 5 |
| Copy and repair | 5 |
| The lab, and the metrics that it collects | 8 |
| Heartbeats | 3 |
| Shapers | 2 |
| Gateways, collector and the rest | 16 |

Handshakes were 17% of a full-load profile before two nodes shared [one connection](handover.md) for all their traffic.
Nothing in the profile grows with the square of the cluster: idle polls total 10 Mbit/s, and the controller takes 0.4 cores.

**Headroom.** Reads alone fit twice into the machine. The launch would need a handover with several times fewer messages, or one that
yields more of the CPU; larger writes on slow links and no symbol offload under CPU pressure are untried. More cores are untried too.

**The shapers are not the limit.** Stacks in `tbf` and the transmit interrupt were 1.5 to 3.3% of all samples in five profiles of 160
or 250 nodes, at most 3.5% of the busy ones. That leaves out the per-packet receive work which a slow link causes, but a user-space
link would add wake-ups of its own. It was [not built](lab.md).

## A smaller fleet on later code

`fleet --scale 0.067` with 40 s runs and without fills, on 17 VMs of 4 cores at the full run's load per VM, once: 5,362 reads/s, none
failed, ratio 1.30. A VM with 8 nodes was destroyed at 25 s, and the ratio after that was 1.28. The VMs were 25 to 49% idle. The check of
`node_bytes_per_byte` failed with 0.585, because the counters of that VM, 8 links of 74, were lost with it.

## The fleet again

`fleet` at `afd6e9e` with 40 s runs and without fills, once: 120 gateway VMs of 6 cores, each with its generator, and 134 node VMs of 4.
A VM with 8 nodes was destroyed at 25 s. **The run is void and misses the error target.** No answer was wrong.

| Gateways | Control: failed, p99 | Test: failed, background p99 | Ratio |
|---|---|---|---|
| All 120 | 45,565 (2.3%), infinite | 18,539 (0.58%), 287 ms | none |
| The 111 without a failure | 0, 102 ms | 0, 143 ms | 1.40 |

The second row is selected after the fact. The failures are those of the first two tries: a VM that is short of CPU refuses reads, and
its own generator then retries them 27 times on the same cores. Nine VMs did so in the control run, and one in the test run, whose
generator lagged by 1 s. Their refusals took up to 3.5 s, which fits the [lock convoy](admission.md#a-convoy-after-the-freeze) that was
fixed afterwards. Destroying the machine failed no read at the other 119 gateways.

Two things are unexplained. The call that starts the rotation returned after 12 s instead of 2 to 4, and the slow links were in place
at 15 s, so the first 20 s were partly without them. And the handover had not finished at 40 s, against 3 s at line rate; the destroyed
machine and the CPU governor are both candidates. Nodes took 129 cores in the control run, half of the earlier 262.
