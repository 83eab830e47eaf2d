# A launch on busy cores

## Problem

`busy-cores` had a ratio of 5 to 5.8 at a quarter of its size and 14.5 at full size, against a limit of 3. The suspects were the deleted
[CPU governor](../design/handover-streams.md) and the start of an epoch.

## Method

*Full* is 165 nodes on 20 cores of an otherwise idle 32-core VM. *Quarter* is 42 nodes on 5 cores of a VM whose other cores were busy. Unless a table says otherwise,
runs have a notice of 4 to 8 s, no control run and seed 101, and ran **once each**. Equal quarter runs differ by 40%. The control p99 is 23 to 26 ms at full size and
38 to 45 at a quarter. The cache and the hedges changed meanwhile, so only the rows of one table are comparable. Profiles are from `perf record -g`.

## Where the time goes

| Quarter, 30 s | p99, ms | Node cores |
|---|---|---|
| `6a2f228` | 305 | 2.44 |
| The same on 8 cores | 61 | 2.50 |
| The same without the rotation | 129, 92 | 1.46, 1.41 |
| `40aec3d` | 250 | 2.12 |

So the governor had not solved it either. At full size, with the first throttle below:

| Period | Gateways, cores | Nodes | Of which |
|---|---|---|---|
| The notice's second half second | 4.1 | 13.8 | Handshakes 3.3, index sync 2.0 |
| The rest of the notice | 4.2 | 5 to 7 | Copies up to 2.5 |
| The launch's first second | 7.6 | 10.7 | Heartbeats and the committee 0.6, handshakes 0.4, index sync 0.4; the controller adds 0.5 |
| Later | 6.4 | 6.8 | |

There are two problems. An unthrottled handover, at about 50 CPU s/GB, keeps the cores 85 to 90% busy. And the launch's first second saturates them even without a
rotation. That second has 5% of a window's reads, so it sets the p99.

## Handover yields cores

The old governor probed with timers, and could not tell whether any read was waiting. The signal is now the time that a read's request spends in the socket, from the
kernel's timestamp. Standby receivers serve no reads, so senders report it in their progress frames. The receiver then spaces the credits that already pace its link.

| Full, 16 s | p99, ms | p97 of the seconds after the launch's first two, ms | Node cores |
|---|---|---|---|
| No throttle | 703 | 35 to 115 | 10.5 |
| Throttle at a delay of 0.4 ms (two runs) | 361, 265 | 19 to 67 | 8.0, 7.4 |
| No rotation | 142 | 21 to 37 | 5.4 |

**Wrong guess:** that the delay alone suffices. One read wakes over 30 nodes at once, which then wait for each other on a machine that is half idle. At about half load the median node
measured 0.23 ms on 20 cores, 0.3 on 8 and 0.65 on 5, and only 1 to 2 at saturation. The delay is therefore weighted by busy time over idle time, from `/proc/stat`.

| Quarter | No throttle | Delay alone | **Weighted** |
|---|---|---|---|
| `churn` on 8 cores: handovers, s | 10.5, 11.6 | 26.4 | 11.3, 11.1 |
| Its p99, ms | 81 | 76 | 77 |
| `handover-links`: time over line rate (outer columns: seed 1101) | 1.17 | 1.71 | 1.20 |
| `launch`, seed 1101: time over line rate; p99, ms | 1.71; 52 | | 1.75; 53 |
| `busy-cores`: p99, ms | 305 | 100 | 120 |

The first version limited handover to a share of the credit rate. On uncapped links that rate is 1 GB/s, and a tenth of it limits nothing. A floor as a share fails too, since a
throttled rate never grows. The limit is now absolute, and the deadline raises the tolerated delay instead. The price: above about 70% utilization under reads, a handover
nearly stops until halfway to its deadline.

## The gateway's priority

With the cores saturated, requests waited 1 ms at a node while reads took 500. The kernel shares cores by thread, so the backlog probably stood in the two gateways. The nodes also sent up to a sixth more
read bytes, presumably for hedges. A gateway now lowers its niceness. That matters only where it shares a machine with nodes, and needs a privilege.

| p99, ms | Equal priority | Changed |
|---|---|---|
| Full, 16 s: nodes and controller at niceness 10, nodes in `SCHED_BATCH` | 361, 265 | 124 |
| The same at a quarter, 10 s, seeds 101 and 102 | 189, 357 | 127, 127 |
| **Full, 20 s: gateways at -10** | 350 | 78 |
| The same with `SCHED_BATCH` and the rising request cost below, seeds 101 and 102 | 350, 262 | 62, 69 |

Nodes do not lower their own priority, because that would hurt them beside any other program.

## The start of an epoch

In the two seconds after it, 42 nodes spent 0.32 CPU s on heartbeats and the committee, 0.27 on index rounds and 0.15 on handshakes, and the controller 0.45. No item is large.
Roles now come from the distinct slots instead of all 16,384, rounds use member indexes instead of a map of names per partition, and the floor builds no report every 2 s.
At full size, opening and scheduling rounds then took 0.8 ms per node, against 2.5 at a quarter before, where a node has over twice the partitions. So the gain is not established, and neither
is one for an idle node.

## Without a gain

A patched lab launched a new crowd every 3 s, without a rotation, and switched the variant each time: ten launches each, at a quarter. Values are the background's p85 in the launch's second, in ms.
Single launches range from half to twice that.

| Variant | Seed 103 | Seed 104 |
|---|---|---|
| Unchanged | 66 | 72 |
| No deferral | | 123 |
| A deferred fetch requests nothing until the queue falls (three release rules) | 87, 91, 89 | |
| The request cost rises with the queue, up to 16 ms | | 83 |
| Nodes in `SCHED_BATCH` | | 78 |
| The last two together | | 60 |
| Gateways at -10; with the last two | 71 | 57 |

None was committed, except the priority, which this test does not resolve either. A fixed request cost of 16 ms saved 6% of the nodes' CPU time, raised the median from 9.5 to 13.4 ms and left the p99 at 90.

A sliver request costs a node about 300 µs. Of that, 19% is the Go scheduler with `epoll` and the context switch, 15% `sendmsg`, 13% the handler, 12% receiving, and 5% each
encryption, backlog queries, allocation and the runtime's monitor thread. None of these was reduced.

## Result

`busy-cores` for 40 s, with its notice of 20 s and control runs. Cells are the background ratio of the notice and of the launch.

| Size, seed | Throttle | Also the priority, and the read path's later hedge changes |
|---|---|---|
| Full, 1104 | 1.40, **13.0** | 1.23, **3.91** (the host withheld 237 core-seconds) |
| Full, 1105 | | 1.12, **4.40** |
| Quarter, 1102 | 1.27, **6.62** | 0.99, **3.99** |
| Quarter, 1103 | 1.22, **3.65** | 1.37, 2.55 |
| Quarter, 1107 | | 1.08, 2.73 |

**The limit of 3 was still broken**, and the cold ratios at full size were 4.27 and 5.06. The launch's first second has a p97 of 305 to 387 ms with 19 of 20 cores busy; most later ones have 20 to 35.
`SCHED_BATCH` with the rising request cost changed the quarter runs' launch p99 from 136, 115 and 135 ms to 129, 107 and 228.

By estimate, that second holds 2 to 3 CPU s that are not reads, or over 100 ms of backlog: heartbeats with full reports, the controller, handshakes, and copies until the throttle
reacts. The rest of the headroom is the cost of a sliver request. The effect of the priority on other scenarios was not measured by itself.

## Deferring for the cores

### Method

A patched lab launched 300 fresh blobs for one second in every two, on 150 nodes without a rotation, and changed the variant each time. A cell is the median, and the range, of
the background's p85 in six or seven such seconds, in ms. Only the cells of one column are comparable. The limit of 3 needs about 60, with the rotation.

### Cheaper requests were not enough

[An epoll loop in the gateway and fewer timers on the nodes](../design/read-cpu.md#fourth-round-threads-and-timers) saved about a tenth of the CPU time. Opening the stream connections ahead (`49b9575`)
removed 300 handshakes, or 0.5 CPU s, from the launch's first 400 ms. The launch's 20 s then had a p99 of 79 ms on seeds 101 and 106, about 3.5 times the control's.

Profiles put these beside the reads in the first 1.2 s: heartbeats and the committee 0.7 CPU s, the controller 0.6, index sync 0.5, and handshakes between nodes 0.2. The largest
single item is parsing the committee, with 0.19. None was reduced. The handover throttle reacts within 200 ms.

A trace of every request showed what the mean core delay hides. In the worst 100 ms of the first half second (p50, p90 and p98, in ms):

| Request | In the node's socket | Handler | In the node's queue | From its last write to the gateway's receipt |
|---|---|---|---|---|
| 20, 43, 61 | 3, 12, 26 | 0, 2, 16 | 6, 26, 41 | 4, 10, 18 |

The reads' class used half of the links, and a fetch took two rounds of such requests, or 95 ms. Demand exceeded what the cores could do by about 165 MB, which is some 90 large fetches.
[Deferral](launch.md) exists to delay just those, but it had two defects here. It measured the backlog in link time. And a deferred fetch went on in the stream class, which idle links serve at once.

| Variant | 20 cores | 17 cores | 16 cores |
|---|---|---|---|
| Unchanged | 51 (30 to 60) | 58 (50 to 133) | 111 (66 to 213) |
| A request cost of 4 ms | 36 (26 to 46) | | |
| A request cost that rises with the queue | | 80 (53 to 137) | |
| The same with nodes in `SCHED_BATCH` | | 70 (45 to 95) | |
| The same cost, and a kernel backlog of up to 80 KiB | | 62 (32 to 93) | |
| A kernel backlog of up to 160 KiB | | | 115 (79 to 186) |
| Gateways at niceness -3 instead of -10 | | | 262 (160 to 404) |
| Admitting the newest fetch first, with 10 MB in flight | 33 (29 to 38) | 56 (29 to 102) | |
| The same with 5 MB | 155 (27 to 454) | | |
| Deferral also counts the nodes' response time | | | 137 (93 to 242) |
| A deferred fetch requests nothing | | | 86 (61 to 160) |
| **Both** | | | 57 (39 to 89) |

So the earlier trial of holding deferred fetches probably failed for lack of the signal. Admitting the newest first needs no sizes, but a window that is too small by half is worse than none, so it was not committed.

The committed form (`343a6d6`) differs from that row in three ways:

- The response time counts only by its rise. Its level would defer large reads for ever on slow disks.
- A deferral ends when the median node has no queue. Without that, the links idled and a test's slowest read took 630 ms instead of under 400.
- The move to the stream class is deleted, and with it the early stream connections to nodes.

**Wrong guess:** that a released fetch should queue behind newer reads. In `overload` at a quarter, the slowest refusal then took 1,006 ms. With its original priority it took 543, 808, 527 and 527.

| Background reads above 60 ms in the launch's first second, with the rotation, seed 107 | |
|---|---|
| Before, with an access log | 199 |
| The bold row | 52 |
| With the three differences, the wrong guess, and earlier hedges (`0d127a8`) | 17 |

That last build against the one before, at a quarter and once each, as p99 in ms: `launch` for 8 s 95 against 238, and 368 against 570 at 25 Mbit/s; `churn` 79 against 80; `outage` 126 against 135.
The bold row alone changed `launch` from 80, 59, 65 and 82 to 63, 60, 56 and 66.

A pause also raises the response time. With three freezes of 40 ms in 10 s of steady load on 40 nodes, p99 was 65, 65, 58 and 61 ms, against 73, 67, 54 and 58 before.

At first, a fetch whose record was known left the admission window but still requested its slivers. `601fae8` fixed that after the runs below.

### Result

Full size for 40 s, with the notice of 20 s, both control runs and no settling time. The generator had two further cores, and other builds ran on the remaining ten. No read failed or was refused.

| Seed | Background ratio: notice, launch | Cold ratio: notice, launch | Both parts: background, cold (target 1.5) |
|---|---|---|---|
| 2101 | 1.15, 1.75 | 1.12, 1.75 | 1.46, 1.49 |
| 2102 | 1.12, 2.52 | 1.10, 2.63 | 1.78, 1.87 |
| 2103 | 1.12, 2.24 | 1.12, 2.45 | 1.60, 1.71 |

**The limit of 3 holds.** The margin depends on the host: before the launch, the last two runs needed 11 cores for the load that took 8.4 in the first. The target applies to the scenario's
140 s, in which the launch's first second has less weight; that length was not run. That second still fills the cores, and has a p85 of 37 to 63 ms against 13 to 21 in the next.

Deferral cannot help blobs of one or two stripes, or uncapped links, on which it stays off.

## Fewer requests in a backlog

### Method

The limit was [broken again](../bugs/bug-5740-launch-on-busy-cores.md). A patched lab kept one full-size cluster on a quiet 32-core VM. Each trial restarted the gateways, announced a rotation 8 or 9 s ahead, and ran the launch for
2.5 s. The figure is the 90th slowest background read of those 2.5 s, in ms. That is about the p99 of the scenario's 20 s, for which the limit is 65 to 70. The requests' seed differs between trials, and each value is one trial.

### What takes the time

| Ablation | ms | Cores full for, s |
|---|---|---|
| Unchanged | 206, 138, 156, 40 | 0.8 to 1.4 |
| No slow links | 188, 247 | 1.2 to 1.4 |
| The pacer admits nothing from 1 s before the launch | 36, 77 | 0.4 to 0.8 |
| The epoch starts 2 s later | 46, 39 | 0.8 |
| No rotation | 30; 264 with 10 s of steal time | 0.6 |
| Neither rotation nor slow links | 27 | 0.4 |

Of the unchanged build's reads above 60 ms, 61% had been deferred, 18% hedged and 14% were fills, and admission took under 2% of their time. The load of the first second is about the capacity, so any tenth of it decides the result.
A profile on shared cores puts the rotation at about 1.3 of that second's 20 CPU s: handover until the pacer reacts 0.45, the controller 0.3, parsing and storing the committee 0.25, heartbeats 0.15 and handshakes 0.1. No part of those is large.

The largest avoidable item was the deferral itself. In a backlog, every fetch of unknown size asked 22 nodes for one stripe, and then made a second round. Half of a read's CPU time is per request, so the protection added work
just when the cores were full. And its limit of two stripes deferred over half of all fetches, which then resumed in random order, so that most of them became slow.

### Options

*Links* is `launch` in virtual time, where only links limit: the geometric mean over four seeds of the background's p96 and p99 in the first 3 s. That p96 is about the p99 of 20 s.

| Variant | Busy cores, ms | Links: p96; p99, ms | Links: requests in 4.5 s |
|---|---|---|---|
| Before | 206, 138, 156, 40 | 30; 97 | 53,800 |
| (A) The first requests name two stripes | 47, 77, 53, 34 | 35; 137 | 50,000 |
| A and (B) the newest deferred fetch resumes first | | 28; 131 | 50,100 |
| **A, B and (C) no deferral up to four stripes** | 53, 49 | 28; 143 | 50,300 |
| The same, and stragglers hedged within 15 ms | 75, 71, 44 | | |
| A and (Q) the pacer's utilization every 50 ms, with a handover window of 400 KB | 120, 49 | | |
| A and (E) three stripes first, and four to a request | with Q: 162, 52 | 47; 192 | 46,400 |
| A, E and (K) twice the kernel backlog for reads | 79, 34; with Q: 42, 44, 63 | | |
| A, B, C and E | with K and Q: 40, 37 | 30; 151 | 46,800 |

- **The price** of A, B and C is on the links: the slowest 1% of a launch's first 3 s take about half as long again. B puts the backlog on fewer reads, and each of those waits longer, at most the same 480 ms.
- B was measured with checks after half a fetch's age. Fetches of one burst then checked together and left the links idle between, so that a test's slowest read took 450 ms instead of 350. The committed form draws the time at random.
- E with K is probably better on busy cores, but E drains a backlog on the links a tenth more slowly. A gateway cannot yet tell the two kinds of backlog apart; the nodes' reports would have to carry their core delay.
- **Wrong guesses:** the slow links, whose hedges come later in a backlog, and the pacer's reaction time.

### Result

A, B and C were switched within one cluster, in alternating order, with the same requests in each column. *Late timer* also lets reads write up to two more slivers ahead while the uplink's timer waits for a core.

| Seed | 29341 | 29342 | 29343 | 29344 | 29345 | 29346 |
|---|---|---|---|---|---|---|
| Before | 100, with 4 s of steal time | 45 | 51 | 90 | 51 | 39 |
| **After** | 47 | 40 | 42 | 56 | 45 | **67** |
| With the late timer | 51 | 40 | 38 | 65 | 47 | 70 |

Five of six pairs improved, and one became worse. The geometric mean fell from 59 to 49 ms, which is far less than the first trials suggested. The late timer gained nothing: "Let reads write further ahead while the uplink's timer is late"
has it, and the next commit removed it. `launch` by the same method, with the late timer, had 23, 20 and 26 ms against 24, 20 and 25 before.

The unpatched `busy-cores --set duration=40s --set settle=0s --seed 29360` ran once at `a8f6e91c`. The launch's 20 s had a p99 of 40 ms, a ratio of **1.87** and a cold ratio of 1.83, and no read failed. Both parts together miss the target of 1.5, with 1.56.

**What stands in the way.** The cores are still full for 0.8 to 1 s. The worst trials have a second peak of slow reads when the epoch starts, 0.4 to 0.8 s after the crowd, and one of six came to about the limit.

## The first second in the lean layout

One `perf record -g` of `busy-cores --scale 0.2` with a notice of 6 s, on six cores that other programs shared. Values are CPU ms in one second:

| | Before the launch | Its first second | Its third |
|---|---|---|---|
| Gateways: receiving slivers and fills, sending requests and fills, fetching and decoding | 320 | 652 | 318 |
| Gateways: writing bodies | 54 | 99 | 105 |
| Gateways: handshakes, page faults and collection | 22 | 38 | 15 |
| Gateways: the scheduler, HTTP and the rest | 163 | 326 | 193 |
| Nodes: the committee and handshakes | 3 | 120 | 37 |
| Nodes: handover and index sync | 67 | 70 | 84 |
| Nodes: reads, the scheduler and the rest | 1,215 | 1,379 | 892 |
| Controller | 34 | 226 | 78 |

That second takes 1.2 CPU s more than the third. The epoch's start is about a fifth of that, and nearly all the rest is the crowd's first fetches. The crowd's bodies are 3% of the second, so sending them last would gain little.

A patched lab then launched 68 blobs for one second in every two, on 41 nodes and four cores, with slow links but no rotation, at 1% of steal time. It switched the variant each time, for eight launches each.
Values are geometric means over the launches, of the background's latency in that second:

| Variant | p85 and its range, ms | p97, ms |
|---|---|---|
| Unchanged | 46 (27 to 117) | 88 |
| The request cost follows the time to a reply's first part, up to 16 ms | 51 (31 to 87) | 90 |
| A fetch that may be deferred first asks for four stripes | 58 (42 to 88) | 119 |
| No early hedges of stragglers | 53 (34 to 92) | 90 |

None is a gain, and the launches differ too much to resolve a fifth. On 41 nodes a fetch also has fewer requests to save than on 150. Only 3% of the reads were hedged. Of the slowest 1%, 65% had been deferred and 25% were fills,
so the tail is mostly where the deferral puts it. The variants and the lab's patch are in the commit "Try five read policies for busy cores, switched within one run of the lab".
