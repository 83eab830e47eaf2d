# 1,000 nodes and 80,000 reads a second

The question was whether anything in Gimbal grows faster than the cluster. On many machines, every figure is from one run. Those without a named commit used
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
one handover that ended within its run took 25 s, eight times its line-rate time. [handover.md](../design/handover.md) has a likely cause.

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

Start-up meets its target, and **the launch does not**: reads fail because the cores are full. All runs are
`gimbal-lab bench launch-1000` on a 32-core AMD EPYC VM. Half load halves `background.load` and `crowd.load`.

| Commit, seed, length | Load | Ready, s | Control p99, ms | Background ratio | Failed reads, % | Slowest refusal, s | Cores: control, test |
|---|---|---|---|---|---|---|---|
| `43a42b5`, 451, 120 s | Full | 32 | 233 (cold) | infinite | 9.1, over at least 90 s | | |
| `e05e80b`, 421, 30 s | Full | 28 | 245 (cold) | infinite | 7.4 | | |
| `6641069`, 101, 45 s | Full | 23 | 169 | infinite | 4.1 | 1.4 | 13, 28 |
| `b12d40a`, 102, 45 s | Full | 25 | 153 | infinite | 3.1 | 2.0 | 16, 29 |
| `b12d40a`, 103, 30 s | Half | 33 | 189 | 4.2 | 0 | 1.0 | 10, 25 |
| `b770f63`, 101 to 103, 30 s | Full | 17 to 26 | 317, 299, 311 | infinite | 1.2, 1.1, 0.9 | 1.0 to 1.8 | 15, 28 |
| `b770f63`, 101 to 103, 30 s | Half | | 314, 323, 320 | 10.5, infinite, 7.1 | 0.20, 0.65, 0.07 | | 8, 24 |
| `b770f63`, 101 and 102, 30 s | Quarter | | 320, 317 | 1.66, 3.91 | 0, 0.012 | | 5, 21 |

No answer was wrong, and no handover ended within its run. Builds ran at idle priority during the run of `6641069`.
`bf445dc`, which has none of the changes below, failed 3.6% in a shorter run on the same day.

### A regression that was the host

The table suggests that the code got worse after `b770f63`. But one build (`9fc14dd`, seed 1) failed 9.4% in a run during which the host
withheld 45 core-seconds, and 20% in the next, with 1,245 and a profiler. So builds were compared *side by side*: three labs at once, each with
`--scale 0.3 --duration 30s` on ten cores of its own.

| Build | Failed reads, %: seeds 431, 432 | Median cold read in the test run, s |
|---|---|---|
| `b770f63`, which has no router hop | 8.2, 7.7 | 3.3, 3.1 |
| `d278404` without the router hop | 8.4, 6.6 | 1.7, 1.3 |
| `d278404` | 13.8, 8.4 | 2.6, 1.7 |

The old build fails as many reads as the new one on the same host. The [router hop](#the-gateways-false-uplink), which is part of the lab, adds the rest.

### Profile

Cores by part in the run of seed 102, from `perf record -a -g` at 199 Hz. The profile starts about 3 s before the launch.

| Part | 0 to 8 s | 8 to 16 s | 16 to 24 s | 24 to 32 s |
|---|---|---|---|---|
| Interrupts: shaper timers, forwarding and TCP receive | 5.1 | 6.0 | 5.7 | 5.9 |
| Gateways | 5.1 | 5.3 | 4.6 | 4.8 |
| Nodes: frames, TLS records and socket calls | 4.6 | 5.7 | 6.1 | 6.7 |
| Nodes: Go scheduler, monitor thread and collector | 3.6 | 4.1 | 4.4 | 4.4 |
| Nodes: page faults | 1.5 | 1.3 | 1.4 | 0.9 |
| Nodes: TLS handshakes | 1.2 | 1.6 | 1.5 | 0.6 |
| Nodes: index sync and scans | 1.9 | 0.9 | 1.0 | 1.2 |
| Nodes: read handlers | 0.8 | 0.9 | 0.7 | 0.9 |
| Nodes: symbols | 0 | 0.5 | 1.4 | 0.9 |
| Nodes: copies and their governor | 0.2 | 0.8 | 0.8 | 0.6 |
| Nodes: heartbeats and the new committee | 0.9 | 0.1 | 0.1 | 0.2 |
| Load generator with its retries, and metrics | 1.6 | 2.0 | 2.0 | 2.0 |
| Controller | 0.4 | 0.2 | 0.2 | 0.3 |
| Idle | 3.9 | 1.0 | 0.9 | 1.1 |

The first four rows, two thirds of the machine, are the cost of moving small messages. At 5 Mbit/s a link releases a packet every 2.4 ms, each
from its own timer interrupt, and nearly every message wakes a process with cold caches. An earlier profile counted only the shaper's own
functions, about 3%, and so understated what a slow link causes. A user-space link would add wake-ups of its own, and was [not built](../design/lab.md).

### Headroom

- **The crowd alone breaks the limit.** Without the rotation, no read failed, but the p99 of the first 20 s was 1,100 ms, 3.6 times that
  build's control. The cores were full at 3.7 Gbit/s, three quarters of the links' capacity, so the crowd's first fetches queued for 3 s.
- **The rotation takes 7 or more further cores**, for 200 to 300 Mbit/s, and only 6 to 9 were idle in that run. Its start costs about 30 core-seconds
  of handshakes and 10 for the committee, half of those in page faults.
- **Symbols are the largest part that could go.** From about 15 s, receivers replace slow or failed copies by symbol repair, at 43 or more calls
  a batch. At half load its handlers then take 1.5 cores and those of copies 0.15, before the transport. Keeping a slow source while the CPU is the limit is untried.
- Passing would take about 40 cores by that arithmetic, and more for the first seconds. No larger machine was tried.

### What was tried

Seed 1, 20 or 24 s, no control run, one run each. Idle-priority builds and tests shared the machine, and that matters: with
a test suite on 8 cores, the build of the fourth row failed 20%. The failures therefore show only a tendency; the CPU times are firmer.

| Build | Failed background reads, % | Handshakes in 20 s, core-seconds |
|---|---|---|
| `bf445dc` | 9.9 | 50, in another run |
| The same with gateways and controller at niceness -10 | 7.4 | 42 |
| Connected peers first, later forwarding of committees, and a pause from a wait of 1 ms | 7.6 | 31 |
| **The same with a pause eight times as steep, from 0.4 ms** (kept) | 0.01; 3.7 when repeated | 30 |
| and gateways with 6 threads at niceness -8 | 0.4 | 28 |
| Kept build, and a stall timeout of 8 s while the governor limits | 2.7 | 27 |
| and the router hop | 4.0 | 30 |
| Kept build, the router hop and Reno on short paths | 0.4 | 29 |

- **Connected peers first.** Each member's next round dialed the new owners, although the other 58 shards make a quorum.
- **Later forwarding.** The controller needs more than 100 ms to reach 1,100 nodes, so peers forwarded a committee that was on its way,
  on a second connection. Parsing committees fell from 9 core-seconds to 5, and control traffic between nodes from 12 Mbit/s to 2.
- **The pause.** A new owner dials about 100 peers, 8 at a time. It now waits between batches in proportion to its threads' wait for a
  core, up to 4 s. That spreads the handshakes over about 14 s instead of 7. A node with free cores does not pause.
- **Wrong guesses.** That the gateways lose the cores to 1,100 nodes: priority shortened the recovery, but the failures stayed. And that a
  scheduler slice of 100 µs would cut the generator's lag: it was 3 ms in one run, and 49 and 56 ms in the next two.

### Requests, packets and the epoch's start

Each group is one side-by-side run of seed 1 for 25 s. Cores are those of gateways and nodes together, out of ten.

| Group | Variant | Requests per fetch | Control: cold p99, ms; cores | Failed reads, % |
|---|---|---|---|---|
| 1 | `9fc14dd` | 54 | 205; 5.6 | 6.1 |
| | A request costs at least the response time | 35 | 226; 5.5 | 6.2 |
| | and at least two sliver times | 27 | 250; 5.5 | 6.8 |
| 2 | `cluster.mtu` of 1,500 | 55 | 193; 5.4 | 2.9 |
| | 3,000, with the same burst | 56 | 168; 5.1 | 0.6 |
| | 6,100, with a burst of one frame | 57 | 158; 5.0 | 0; ratio 5.1 |
| 3 | 6,100, and cheaper scrapes (`e259358`, kept) | 56 | 180; 4.8 | 1.2 |
| | and no symbols for a slow source under a CPU limit (`db9b637`, removed) | 55 | 178; 4.8 | 1.1 |
| | and fewer requests (`587205c`, removed) | 35 | 213; 4.8 | 1.3 |
| 4 | The second row of group 3 | 56 | 168; 4.8 | 0.4 |
| | with copies held at a tenth of the link | 57 | 176; 4.8 | 0.9 |
| | without the rotation | 58 | 166; 4.8 | **0; ratio 1.7** |

- **Wrong guess: that requests are the cost.** Half as many saved 2% of the CPU time. On a slow link every sliver is its own paced write and
  its own packets, however it was requested.
- **Packets matter more.** In full-size control runs, interrupts took 4.0 cores with frames of 6,100 bytes and 7.1 with 1,500, the latter on a busier host.
  The one run without a failure did not repeat. The scenario keeps Ethernet's frames, since it fails either way.
- **The two links agree at 100 nodes**, where cores are spare (`--scale 0.1`, 30 s, seeds 431 to 433, `1e658ad`). The control's cold p99 was 191, 156 and 169 ms
  with small frames, and 182, 163 and 171 with large ones. The test run's background p99 was 314, 245 and 238 ms, against 262, 231 and 235.
- **The scrapes** collected the runtime's metrics only to filter them out. That took 0.49 cores at full size, and now 0.07.
- **What remains is the start of the epoch.** In a full-size run of the middle row of group 4, reads failed only from the second to the eighth
  second, and the cold p99 of each second after the 20th was 314 to 472 ms. For four seconds the nodes took 20.7 cores instead of 10.5: 3.0 more for
  the committee, 1.8 for handshakes, 1.4 for index sync, 1.1 for the runtime's monitor thread and 0.8 each for scans and collections. That is 37 ms per node,
  which matters only because 1,100 nodes share 32 cores.
- **Left:** the receivers' CPU governors take 0.6 cores, mostly to read `/proc`, and their timers keep the runtime awake for up to 0.9 more.

### The gateways' false uplink

Even control runs failed a fifth of their uploads, and the rest took 7 s. Gateways run in the router's namespace, where the kernel charges a
packet in a node's downlink queue to the socket that sent it. An uncapped gateway therefore inferred an uplink of 1 to 7 MB/s, and paced
uploads and fills to it. With one more forwarding step (`cluster.router_hop`), no upload failed, their median in a control run was 0.12 s,
and 11% of the fills failed instead of 70%. Only `launch-1000` sets it. Gateways of the standard cluster infer about 120 MB/s; there, `launch` for 20 s had a cold p99 of 45 and 34 ms without the hop, and 33 and 34 with it (seeds 1 and 2).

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
generator lagged by 1 s. Their refusals took up to 3.5 s, which fits the [lock convoy](../design/admission.md#a-convoy-after-the-freeze) that was
fixed afterwards. Destroying the machine failed no read at the other 119 gateways.

Nodes took 129 cores in the control run, half of the earlier 262.

**The call that starts the rotation took 12 s** instead of 2 to 4, so the slow links were in place only at 15 s. Planning takes 75 ms and was
not the cause. To choose a slow source, each of the 254 labs asked for the status every second until the epoch began. A status took 16 ms,
three quarters of it for the committee's tolerance, so they asked for four cores of a VM that also ran a gateway. The tolerance is now computed once,
a status takes 5.7 ms, and machines without nodes do not ask. In `BenchmarkLargeCluster/start` on two cores, run alternately, a rotation starts in
0.18, 0.23 and 0.18 s instead of 1.09, 0.90 and 1.75 s. That benchmark has no etcd and no gateway, and does not reach 12 s.

**The handover had not finished at 40 s**, against 3 s at line rate, because of the CPU governor. Receivers got 18 Mbit/s each for 2 s, were
cut to 5, and reached only 11 to 15 in the next 25 s. Their threads waited for a core because of the other nodes on the VM, which no cut could
change. A rule that ignored that wait while most cores are idle was built and [removed again](../design/handover.md), so this cause remains. The destroyed VM also held a receiver, so from 25 s on the
handover could not have ended.

## The fleet at a quarter of the rate

`fleet` at `00c4fd0`, seed 402, once, with all 1,100 nodes and the defined 60 s. To fit 356 cores, the request rates and links were a quarter
(20,000 reads/s, 40 Mbit/s), with 48 gateways, 120 MB caches, a 4 GB corpus and no fills. Each gateway and its generator had a VM of 4
cores (8 with the controller), and 40 such VMs had 27 or 28 nodes each. One of those was destroyed at 45 s.
**The run is valid, and breaks the limit on the ratio.** No answer was wrong, and no upload failed.

| Seconds | Background p99, ms | Ratio | Failed reads | Idle time of the median node VM |
|---|---|---|---|---|
| Control run | 71 | | 0 | 25% |
| Test run | 784 | 11.1 | 2,153 (0.18%) | |
| 0 to 12 | infinite | infinite | 2,153 | 5 to 11% |
| 12 to 45 | 255 | 3.6 | 0 | 10% |
| 45 to 60, after the destruction | 142 | 2.1 | 0 | 19% |

It delivered 19,958 verified reads/s, 36% from caches. The slowest refusal took 0.92 s, and the generators' lag was 3.3 ms at p99.

- **The node VMs were too small**, a mistake in planning the run. They were 75% busy before the launch, tunnels included, and 37 of the 39
  were over 90% busy around its tenth second. The gateway VMs stayed about 37% idle. The failures were refusals at 10 of the 48 gateways. That more
  cores would pass is likely, from the [smaller fleet](#a-smaller-fleet-on-later-code), but not measured.
- The crowd was also harder than in the full scenario. Every gateway fetches all 300 blobs, which is 0.58 s of the links' capacity instead of 0.36 s.
- **The rotation started in 1.0 s**, and the slow links were in place at 1.2 s. There were 41 status clients, not 254, so this is a weaker test of that fix.
- **The handover was slow again**, this time on cores that were really full. It peaked at 7 Mbit/s per receiver, and had moved its volume
  after about 48 s, ten times its line-rate time. It could not end, because the destroyed VM held receivers.
- Destroying 27 nodes failed no read.
- A cold read took 3.0 ms of gateway CPU and 3.8 ms over all nodes. A node's peak memory was 60 MiB on average and 73 MiB at most.

**A run with fills was lost**, so fills remain unmeasured at this size. Hosts without a gateway wait until every slot is complete, with no fallback
to a quorum. The gateway hosts were ready first and began the corpus upload, whose missed writes presumably kept slots incomplete until the start time, and
the node hosts then gave up. That race in the lab's start-up was fixed in `23d84e6`.

## A tenth of the fleet on one machine

`fleet --scale 0.1` at `43a42b5`, seed 451, once, with 12 gateways and no fills. Four network namespaces of one 32-core VM were the hosts, and all four started
in time. **The run is void:** the control run's 5,000 reads/s already took 30 cores, 3.1 ms each in the gateways and 2.5 ms on the nodes. The test run then failed
51% of its reads, while their retries gave 12 cores to the generators and 13 to the gateways. At that cost the full fleet's background needs 280 cores, and about 560 with
the reserve that a launch needs.

## The fleet after the new read path

`fleet` as defined, with default settings, at `66a0fcc`: 120 gateway VMs of 8 cores and 125 node VMs of 6. Seeds 9121 and 9122 had
ratios of 1.73 and 2.05, of 2.79 and 3.5 in the first 20 s, 0.004% and 0.02% of failed reads, and 365 cores. Earlier trials of the first version gave a ratio of 3.3 with defaults and 1.33 without fills, on 324 cores.

- **The control p99 is 87 to 93 ms,** against 24 to 36 on a tenth of the fleet, and the median is 12 ms. Nearly every gateway has that tail,
  with and without caches, so fills are no longer its cause. The cause was not isolated. Such a control run flatters the ratios.
- **Failed reads come from one or two gateway VMs in each run,** and from other ones in the next. The other 118 or more failed none. Whether those VMs
  were short of CPU or of network was not established. One VM could not reach a third of the others before the first run, and was replaced.
- **Cores did not fall.** Links of 160 Mbit/s count as the limit, so on the tenth almost no read used a whole copy. The saving of
  [whole copies](../design/whole-copies.md) applies only to faster links. Forcing them here was not measured.
- **Seed 9122 is void** because the corpus's repair had not ended after 67 s; seed 9121 needed 31 s. It did not go on into the control run with caches, whose repair
  traffic equals that of seed 9121, so its failures should be taken as real.
- Handover traffic ended about 20 s after the rotation, against 9 s at line rate. The handover itself cannot finish, since receivers are cut off.
- Partitions between other VMs of the same network were switched during seed 9121's test run.

## Looking for the fleet's tail

Each figure is one run. A *tenth* is `fleet --scale 0.1` on 12 gateway VMs and 12 node VMs of 6 cores, and one for the controller. A separate program
on each VM recorded UDP round trips to the others, steal time and the CPU time of the VM's tunnel.

| Suspect | Test | Control p99, ms |
|---|---|---|
| Work in a gateway that grows with the nodes | `e9b053d`, 1,000 nodes on one machine, 2 gateways at the fleet's rate each | 11.5 |
| | A tenth, for comparison: seeds 101 and 102 (9 node VMs), without and with caches | 34 and 33; 21 and 27 |
| Stale estimates and idle connections, at 9 requests/s each | `97da74c`, a tenth with 120 gateways, ten on each VM | 30 and 33 |
| The same | 1,000 nodes on the tenth's 12 node VMs | never ready: the tunnels were full, with round trips of 20 s |

**Wrong guess: that some loop grows with the cluster.** Neither many nodes nor many gateways reproduce 87 ms. A gateway's collections took 5 to 10 ms
every 5 s. The VMs have three tails of their own:

- A node VM's tunnel is one thread, and took 0.7 to 0.9 of a core on the busier VMs of a tenth.
- Steal time was up to 20% on some VMs, and changed by the minute. Those gateways had two to four times the median gateway's p99. The report now lists it.
- Writing to 256 MiB took 1,000 to 1,700 ms on a new VM, and 120 to 280 ms once its memory had been used. The final runs write to 40% of it first.

**The ratio does grow with the gateways.** Each finds each slow or dead node by a hedged read of its own. On the full fleet that is 120 times 67 reads, or 0.8%
of the first 20 s, so the hedge delay sets the p99. On one machine with 70 nodes, a second with a new fault had a p99 of 8 to 11 ms with 6 gateways, and 22 to 23 ms with 60.
The tenth with 120 gateways had a ratio of 2.4, against 1.5 and 2.2 with 12. With its events apart, the crowd's first second was the worst, and in its
first three, fills were 18% of the misses and 56% of the reads over 40 ms. [read-path.md](../design/read-path.md) has the earlier hedge and the stricter rule for fills that followed.

| Ablation on a tenth, at `e9b053d` | Run | p50, p99, ms | Gateway + node cores |
|---|---|---|---|
| Defaults, seed 101 | Control | 9.1, 33 | 13.5 + 12.3 |
| Whole copies forced, no fills | Control | 12.7, 45 | **7.9 + 8.6** |
| Defaults, seed 102 | Test | 13.0, 46 | 16.9 + 15.6 |
| Reno instead of BBR | Test, no control before it | 13.1, 40 | 16.3 + 15.3 |
| No fills | The same | 10.8, **35** | 14.1 + 16.9 |

**The targets of 160 cores and 30 ms exclude each other on these links.** Whole copies save 36% of the cores, which reaches 165 for the background alone. But one link
needs 10 ms for a copy, and at half load copies queue behind each other.

### Why an upload left repair behind

The lab uploaded in a closed loop on certificates, which runs at the rate of the quorum. A gateway pauses for a lagging node only up to a
[limit](../design/upload.md), and then leaves it to repair. In one run gateways abandoned 4,572 transfers, and nine nodes then needed 31 s at about 1 MB/s each. The lab now
also waits for the gateways' background writes. In the later runs on a tenth, the corpus settled 3 to 7 s after its upload. The hosts now start when it has, instead of at a time chosen in advance.

One cause of slow nodes remains. Under round trips that varied from 3 to 30 ms, nodes on uncapped links granted credit for only 1 to 17 MB/s each, because they took that jitter for a queue ([since changed](../design/write-credit.md)).

### A tenth, `launch-wide` and the sweep

No read failed in these runs. `launch-wide` ran for 40 s with `cluster.mtu=32000`.

| Run | Commit, seed | Control p99 without and with caches, ms | Test p99 | Ratio; in the first 20 s | Cores |
|---|---|---|---|---|---|
| A tenth | `08f8a0c`, 2601 | 21.6, 20.5 | 23.4 | 1.14; 1.32 | 28 |
| | 2602 | 14.6, 13.3 | 18.1 | 1.36; 1.47 | 26 |
| | 2603 | 15.9, 13.7 | 21.2 | 1.55; 1.78 | 27 |
| A tenth, 20 ms round trip, 24 s | `d074020`, 2606 | 44.2, 39.6 | 77.9 | 1.97; 2.03 | 31 |
| `launch-wide` | `08f8a0c`, 2604 | 38.5, **53.4** | 75.7 | 1.97; 2.19 | |
| | `a996709`, 2605 | 42.1, 43.3 | 77.2 | 1.83; 2.24 | |

- The tenth meets the ratio of 1.25 only in the run whose control was slowed by steal time. The launch adds 3 to 8 ms. Files were copied to the VMs during the test run of seed 2603.
- With a round trip of 20 ms, a hedge costs a second one, which probably explains that ratio. Cold medians on uncapped links were 23 ms up to 500 KB, 27 ms up to 2 MB and 36 ms from
  3 MB to 4 MiB. Blobs above 2 MB had taken 60 to 64 ms while gateways asked for a whole copy first on such a path.
- Seed 2604 breaks the limit of 1.25 on the cost of caches. `bf91042` followed from it.
- A first `launch-wide` at `97da74c`, on gateway VMs of 2 cores with frames of 1,500 bytes, was void by a lag of 16 ms. It had a ratio of 3.65.
- The sweep of `launch --scale 0.2 --duration 20s` at `a996709`, seeds 2701 to 2724, each on its own VM, had a median ratio of 1.68 and a worst of 2.60.

## The fleet at `d074020`

`fleet` as defined, with default settings. **Both runs are valid, and both break a limit.** No answer was wrong, and no other run was made.

254 VMs were not available, so the runs had 221 of 6 cores: one for the controller, 120 for gateways and 100 with 11 nodes each. The runs at `66a0fcc` had
8 cores per gateway and 9 nodes per VM. Three more VMs were left out beforehand, as the slowest in a test of CPU speed and round trips without Gimbal.

| | Seed 9521 | Seed 9522 |
|---|---|---|
| Verified reads/s | 79,856 | 79,994 |
| Control p99 without and with caches, ms | 93, 93 | 63, 62 |
| Failed reads in those two runs | 3,837; 1,084 | 0; 0 |
| Test p99, ms | 268 | 146 |
| Ratio; in the first 20 s | 2.87; **3.08** | 2.35; 2.47 |
| Cold ratio; in the first 20 s | **3.11; 3.17** | 2.47; 2.63 |
| Failed reads | **2,324 (0.065%)** | **1,877 (0.052%)** |
| Gateways with a failed read | 3 | 1 |
| Their steal time, and their median UDP round trip | 10 to 39%; 31 to 114 ms | 32%; 93 ms |
| Cores | 304 | 306 |
| Gateway memory beyond the cache, MiB | 351 | 348 |

- **The control run's tail is mostly the network's.** In the control run of seed 9522, the median gateway had a p99 of 51 ms. Its VM's UDP echoes, which pass no
  Gimbal process and no shaper, took 8 ms at the median and 19 ms at p90, and the slowest of each second's hundred took 40 ms. On a tenth those are about 2, 4 and 8 ms. A read needs
  22 replies. A node VM's tunnel typically took 0.85 to 0.9 of its one core. Delays also rose every other second, as they did before Gimbal started.
- **Every failed read was a refusal at a gateway whose VM was starved.** It was a different VM in the second run, and the test beforehand did not rank these among the four slowest.
  Refusals took at most 0.92 s. The lab's clients then retry 27 times at the same gateway, whereas an edge could try another. That was not measured.
- Without its three gateways, selected after the fact, seed 9521 has no failure and a ratio of 2.03, but still 3.08 in the first 20 s. A starved gateway also slowed its control runs.
- **The launch's first seconds set that ratio.** Their p99 was 361 to 559 ms for five seconds in seed 9521, and 133 to 375 ms for four in seed 9522. The nodes then sent up to a quarter
  more bytes, and the echoes' p90 rose to 32 to 94 ms.
- Gateways refused about 0.7 million hedges and probes for lack of budget in each seed, and none on a tenth. Their 1.5 million probes share that budget. What this adds to the tail was not measured.
- Handover moved about 3 MB/s per receiver, on links of 20, and did not end.
- The uploads took 145 and 199 s. The second still left ten nodes to repair, for 42 s: a gateway abandons a background write after 10 s, whatever the lab waits for.

A pass probably needs hosts with dedicated cores and a real network, or clients that leave a failing gateway. Neither was tried.
