# Where the time of the full fleet goes

## The question

One machine holds a twentieth of `fleet`: 6 gateways and 50 nodes. It cannot show what grows with the size: 120 gateways that each find the same slow nodes and
fetch the same new blobs, 130,000 connections, and an epoch that must reach 1,220 processes. So, on 1,000 nodes:

1. Do `fleet` and `fleet-routed` keep their "must hold", and on how many cores?
2. Where do the typical read and the slowest 1% spend their time, how far is that from the hardware's limit, and how much of it is the test network's?
3. At what rate does the routed fleet stop keeping them, and what gives way first?

A tenth of the fleet checks the scripts first.

## Set-up

`a8516733`, seed 28011, one run each, default settings, data on tmpfs. 256 shared VMs of 4 cores: the controller, 120 with a gateway and its generator, and 135 with eight nodes each.
The routed run left out the 8 node VMs with the most steal time. The VMs are joined by user-space tunnels of at most 2.5 Gbit/s, whose cost is per packet. A separate
program on each gateway VM sent 50 UDP echoes a second to the node VMs. **Both runs are void, since generators on starved VMs lagged, and both fail the limit on errors.**

## The table

Three figures are the median machine, the 90th percentile and the last. Shares of cores are from `/proc/stat`, and stages from `Server-Timing`.

| | Limit, and how it is counted | `fleet` | `fleet-routed` |
|---|---|---|---|
| **Typical read,** steady; in the launch | 3.3 ms cold: a round trip of 2, a sliver on its link 0.45, the blob on the gateway's 0.64, CPU 0.2. A routed read adds 2.6. | 21; 24 ms | 18; 42 ms |
| Its stages in the launch, ms | | lag 0.7, client 1.1, gateway 0.2, **nodes 22.7**, body 0.1 | lag 0.9, **client 26.7**, gateway 0.2, nodes 12.4, body 3.8 |
| The network's own round trip in the launch: median, p90, slowest of 50 | 2 ms | 4.2, 11.6, 31 ms | 8.1, 20, 41 ms |
| **p99,** steady; in the launch | about 30 ms on this network, since a read awaits 22 replies | 1,738; 1,497 ms | infinite |
| p99 by generator, steady | | 58, 270, infinite | 2,018, 2,038, infinite |
| The same in the launch | | 76, 347, infinite | 2,038, infinite, infinite |
| Stages of the slowest 1% that succeeded, ms | | lag 13, **client and retries 635**, gateway 89, nodes 269 | lag 9, **client and retries 3,022**, gateway 6, nodes 43, body 132 |
| Failed reads, steady; in the launch | 0 | 0.41%; 0.80% | 4.7%; 7.8% |
| **Phase: the controller starts the epoch** | 0.1 s of planning | 2.6 s | 3.9 s |
| **Phase: members report the epoch** (polled once a second) | one heartbeat after that | 2.9, 4.0, 4.0 s | 4.4, 5.5, 5.5 s |
| **Phase: 90% of a gateway's crowd reads hit** | set by the arrivals, at 250 reads/s for 300 blobs | 8, 9 s, never | 0, 0 s, never |
| **Phase: a new owner holds its data** | 9 s: 179 MB on 160 Mbit/s | first at 30 s; 43 of 100 by 45 s | first at 20 s; 47 of 100 by 33 s, then none |
| Gateway VMs (median): Gimbal, generator, tunnel and other kernel work, steal, idle | | 19, 7, 28, 6, 39% | 16, 9, 38, 5, 30% |
| Node VMs (median): Gimbal, tunnel and other kernel work, steal, idle | | 24, 36, 5, 33% | 18, 27, 6, 47% |
| Nodes' uplinks in use; waiting for a disk | | 51%; 0 | 26%; 0 |
| Steal time by gateway VM | | 6, 27, 54% | 5, 25, 49% |
| Cores of Gimbal | 16, at 0.2 ms per read | 220 | 167 |

## Why the last were last

- **Reads mostly wait, for packets.** Gimbal computes for 2.8 ms per read, over all processes. The tunnels take more CPU time than it does, and two thirds of the fetches are 22 messages each way.
  Only 37% use a whole copy, and a fifth of the requests for one are declined, which costs a round trip.
- **The p99 is that of five to ten slower machines.** Their VMs had 25 to 54% of steal time. One of them had 28,377 of the 28,836 failures of `fleet`'s launch. Such a gateway takes its own delay for the nodes', turns to
  fills (40% of the slowest reads), refuses, and gets 27 retries from a generator on the same cores.
- **Routing spread those machines' delay to everyone.** Every generator had a p99 of one timeout. The client scaled its wait for a gateway with that gateway's own probe time, so the slowest got the longest wait.
  The failed reads, in contrast, were nearly all those of generators whose own VM was starved: a routed read passes the tunnels twice more, and 2.4 Gbit/s per VM is the network's limit.
- **The handover waits for credit.** Nodes granted 1.3 to 8 MB/s on links of 20, with a core delay of 0.1 to 0.3 ms, since they took the network's jitter for a queue. The unfinished receivers of the routed run presumably have a slot
  of one of the 50 slow or 17 cut-off nodes; that was not checked.
- **Storing the corpus** took 352 and 139 s, and its repair 73 and 130 s, against 5 s for the links. It ran at the rate of the slowest node VM.

The report of `fleet` also counts 20,447 wrong answers, all 404s at one generator. They are an error of the set-up: that generator was still retrying 22 s after the run had ended, and failed over to the gateways of the next, empty cluster, which had
started on the same addresses. The first came 8 s after that start.

## A tenth of the fleet

`--scale 0.1 --duration 24s --set warmup=6s`, seed 28001, on 26 such VMs. No read failed. The control and test p99 were 43 and 38 ms, and routed 48 and 43 ms. Steal time was 4 to 15% at the median, and makes those ratios meaningless.
A third of the fetches of slivers were hedged in the control run.

## The question for a second tenth

The fixes for declined copies and for credit under jitter were made in virtual time, and one machine has no such network. Do they hold on these VMs, beside `a8516733` on the same ones? Should handover ignore jitter too?
And at what rate does the routed tenth, whose load per VM is the full fleet's, begin to fail?

`--scale 0.1 --duration 30s --set warmup=8s --skip-control` on the 26 VMs with the least steal time of 29, which still had 14 to 17% on average. One run each, with no failed read or wrong answer.

| | `fleet` at `a8516733` | At `a2881642` | Routed at `a8516733` | At `a2881642` |
|---|---|---|---|---|
| Storing the corpus, s | 323 | 30 | 279 | 30 |
| Fetches from a whole copy, % | 46 | 72 | 38 | 84 |
| Cores | 24.2 | 19.9 | 18.1 | 13.7 |
| Median; p99, ms | 21; 203 | 17; 81 | 21; 403 (void) | 15; 164 |
| Restored by the handover in 30 s, of 1,760 MB | 1,208 | 634 | 1,515 | 1,436 |

- Each p99 is that of one or two VMs with over 40% of steal time, so it says little. A third unrouted run, whose handover ignored jitter, had 347 ms from one such VM, and 71 to 91 ms at the next five. It restored 572 MB, starting after 20 s.
- That VM showed [bug 6061](../bugs/bug-6061-starved-gateway-stops-using-copies.md).
- **At 1.5 times the rate, the routed tenth collapsed** within 10 s, and failed 36% of its reads. The gateway VMs were 13% idle, with 35% in the tunnels, while the node VMs were half idle. So on this network the limit is between
  80,000 and 120,000 routed reads a second, at 2.4 to 3.6 Gbit/s per VM.

## The question for the second full run

Copies, credit, the start of an epoch and the routing client have all changed. A tenth has 12 gateways, of which one starved VM is 8%, and its clients learn ten times as fast. Do `fleet` and `fleet-routed` now keep their "must hold"
at full size, if the generators and gateways get the VMs with the least steal time?

## The second table

`7fe9fc10`, in the full layout, on 246 new VMs of 4 cores. Ten seconds of bursty load ranked 255 VMs by steal time: the best 120 got the gateways, and the worst 10 were left out. **That selection, and a calmer pool (3.5% of steal time against 9%),
are part of the gain over the first table**; the tenth above has both builds on the same VMs. The limits are those of the first table. No answer was wrong.

| | Limit | `fleet`, seed 28041 | Seed 28042 | `fleet-routed`, seed 28041 (void) |
|---|---|---|---|---|
| **Typical read:** without caches; steady; in the launch | 3.3 ms cold | 15; 12; 19 ms | 15; 11; 19 ms | 25; 15; 15 ms |
| Its stages in the launch, ms: lag, client, gateway, **fetch**, body | | 0.7, 1.2, 0.1, **16.9**, 0.1 | 0.7, 1.2, 0.1, **16.3**, 0.1 | 0.6, 8.2, 0.1, 4.7, 1.4 |
| The network's round trip in the launch: median, p90, slowest of 50 | 2 ms | 3.0, 7.2, 19 ms | | 3.3, 10, 71 ms |
| **p99:** without caches; steady; in the launch | about 20 ms here | 58; 69; **99 ms** | 45; 77; **90 ms** | 116 ms; infinite; infinite |
| **Ratio;** in the first 20 s; of cold reads then (must hold: 3) | 1 | **1.71; 2.73; 2.99** | **2.03; 2.40; 2.68** | none |
| p99 by generator in the launch | | 76, 155, 892 ms | 69, 110, 2,537 ms | 94, 193 ms, infinite |
| Stages of the slowest 1%, ms: lag, client, gateway, fetch, body | | 2, 25, 46, 151, 0 | 2, 98, 23, 143, 0 | 2, 402, 1, 24, 82 |
| Failed reads: without caches; steady; in the launch (must hold: 0.01%) | 0 | 0.13%; 0.008%; **0** | 0.016%; 0.20%; **0.0013%** | 0; 7.8%; 2.1% |
| **Phase: the controller starts the epoch** | 0.1 s | 2.7 s | 2.0 s | 5.9 s |
| **Phase: members report the epoch** | | 2.8, 4.0, 4.0 s | 3.2, 3.2, 4.2 s | 8.0, 8.0, 8.0 s |
| **Phase: a new owner holds its data:** first, median; finished by 45 s | 9 s | 17, 20 s; 64 of 100 | 17, 25 s; 58 of 100 | 19, 26 s; 55 of 98 |
| Gateway VMs (median): Gimbal, generator, tunnel and other kernel work, steal, idle | | 21, 8, 34, 1, 35% | 21, 8, 34, 1, 36% | 11, 10, 38, 1, 38% |
| Node VMs (median): Gimbal, tunnel and other kernel work, steal, idle | | 16, 21, 2, 59% | 16, 21, 2, 59% | 14, 18, 2, 65% |
| Nodes' uplinks in use; waiting for a disk | | 30%; 0 | 30%; 0 | 21%; 0 |
| Fetches from a whole copy | | 85% | 85% | 88% |
| Cores of Gimbal | 16 | 183 | 183 | 119 |
| The same at 50,000 reads/s without caches: gateways, nodes | | 58, 76 | 57, 76 | 56, 73 |
| Largest gateway beyond its cache, MiB | | 1,285 | 1,029 | 679 |
| Storing the corpus | 5 s | 72 s | 85 s | 73 s |

**`fleet` keeps every "must hold" on both seeds,** one of them by 0.01, and misses nearly all its targets. The checks count only the launch's failures; three of the four control runs would break that limit.

### What stands in the way

- **The typical read waits for one link.** A copy of 200 KB takes 10 ms at 160 Mbit/s, and three round trips of the network are most of the rest. It is five times the limit, by choice: slivers are faster, but their 22 messages fill the tunnels.
  A copy in three parts with parity [would halve that wait](../design/read-cpu-fleet.md#not-built).
- **The slowest 1% are slower machines, and those who wait for them.** The last generators are on VMs with 5 to 33% of steal time. And 92% of the background's misses are now fills, since `6e073247` no longer skips peers that are all equally slow.
  That halves the nodes' traffic, but a read then depends on two gateways: the steady p99 is 1.2 to 1.7 times that without caches, the gateways take 86 cores instead of 58, and their memory has grown. **The fleet without fills was not run.**
- **Both seeds have a second peak 7 to 8 s after the epoch's start.** Nodes take 40 to 50 more cores, fetches of slivers rise fivefold, and that second's p99 is 230 to 330 ms. The deferral of an epoch's work ends at about that time, which was not verified as the cause. It was [another](../bugs/bug-6340-gateways-revalidate-a-launch-together.md).
- **A routed client that has saturated its own link stays in that state** ([bug 6062](../bugs/bug-6062-saturated-client-stays-overloaded.md)). In the launch, four generators had all but 17 of the failures. The other clients no longer wait for their gateways: the median
  generator's p99 fell from 2,038 to 94 ms, and the run without caches failed no read, against 16% before. The gateway VMs' tunnels are at their limit, so a valid routed run needs separate VMs for the generators.
- **The handover** runs at 11 of 16 Gbit/s from the sixth second to the eighteenth. Its tail is again presumed to be the slots of slow and cut-off sources.

## `launch` on one machine

`bench launch --duration 24s --set settle=0s`, seeds 28051 to 28053, with the builds alternating on a quiet machine of 32 cores. **The changes above neither help nor harm it:** its links of 50 Mbit/s use no copies, and it has spare cores.

| | `baaf5187` | `7a77eea4` |
|---|---|---|
| p99 in the control run; in the launch, ms | 23.4, 21.2, 20.5; 32.5, 28.8, 28.0 | 22.0, 21.4, 20.8; 30.6, 30.6, 26.6 |
| Ratio (target: 1.2) | 1.39, 1.36, 1.36 | 1.39, 1.43, 1.28 |
| Handover, Mbit/s | 385, 383, 369 | 383, 380, 368 |

## The question for the third full run

Since the second, [copies go before slow fills](../design/copies-before-fills.md), fills carry their lease, and [clients and gateways shed load](../design/overload.md). A tenth showed no gain in p99 from the first, and cannot show the memory
overhead or the starved machines of 120 gateways. Does `fleet` keep its "must hold" on two new seeds, with more margin than 0.01? And does `fleet-routed` pass at all, if its generators run on the nodes' VMs, whose downlinks and cores are mostly idle?

## The third table

`0416ac3d` on 246 new VMs of 4 cores, whose mean steal time was 8 to 9%, against 3.5% in the second table. The columns are all five runs, in their order. **The VMs were assigned anew after the first two, by their steal time in the
earlier runs,** which is part of the later results. The gateways of `fleet` got the best VMs. The routed generators ran on the nodes' VMs: at first the worse half, and then the better half. A copy of 2 MB to every VM overlapped the control runs of
the first routed run. No answer was wrong.

| | Limit | `fleet`, 29901 (void) | Routed, 29901 | `fleet`, 29902 | Routed, 29902 | `fleet`, 29903 |
|---|---|---|---|---|---|---|
| **Typical read:** without caches; steady; in the launch, ms | 3.3 cold | 17; 16; 16 | 25; 11; 12 | 15; 14; 16 | 22; 9; 12 | 16; 15; 16 |
| Its stages in the launch: lag, client, gateway, fetch, body | | 0.6, 0.8, 0.1, 14.7, 0.1 | 0.6, 5.3, 0.1, 4.0, 1.7 | 0.6, 0.8, 0.1, 14.5, 0.1 | 0.6, 5.5, 0.1, 3.9, 1.8 | 0.6, 0.7, 0.1, 14.4, 0.1 |
| **p99,** the same three, ms | about 20 | 2,414; infinite; 1,016 | 129; 78; 1,133 | 59; 97; **90** | 101; 62; 247 | 66; 66; **71** |
| **Ratio;** in the first 20 s; of cold reads then | 1 | none | 14.5; 10.1; 8.4 | **1.52; 2.47; 2.65** | 3.99; 2.24; 2.07 | **1.07; 1.21; 1.23** |
| p99 by generator, steady: median, p90 | | 52, 176 | 65, 97 | 46, 92 | 53, 59 | 53, 78 |
| The same in the launch, and the last | | 62, 115, infinite | 74, 233, infinite | 57, 127, 1,264 | 79, 117, infinite | 58, 80, 317 |
| Stages of the slowest 1% | | 6, 335, 40, 187, 1 | 8, 1,337, 0, 6, 266 | 4, 61, 42, 145, 0 | 7, 774, 0, 13, 155 | 2, 6, 6, 92, 0 |
| Failed reads, the same three, % | 0 | 0.68; 3.3; **0.84** | 0; 0; **0.35** | 0; 0.19; one read | 0; 0; **0.26** | 0.009; 0; 0 |
| Generators with over 100 failures in the launch; their steal time, % | | 1; 54 | 5; 21 to 48 | 0 | 2; 33 and 57 | 0 |
| The controller starts the epoch; the last member reports it, s | 0.1 | 2.7; 5.2 | 3.2; 6.0 | 2.9; 5.1 | 2.7; 4.9 | 1.9; 3.9 |
| New owners that hold their data by 45 s, of 100 | all by 9 s | 50 | 28 | 67 | 43 | 68 |
| Gateway VMs (median): Gimbal, generator, tunnel and other, steal, idle, % | | 14, 8, 23, 5, 49 | 11, 0, 24, 4, 58 | 14, 8, 23, 6, 48 | 11, 0, 24, 8, 56 | 14, 8, 23, 5, 49 |
| Node VMs, the same | | 18, 0, 22, 5, 52 | 12, 10, 33, 4, 38 | 18, 0, 22, 6, 54 | 12, 10, 33, 4, 39 | 18, 0, 22, 8, 51 |
| Cores of Gimbal | 16 | 155 | 114 | 155 | 115 | 157 |
| Largest gateway beyond its cache, MiB | | 794 | 488 | 667 | 488 | 328 |

- **`fleet` keeps every "must hold" on two seeds of three.** On the last it also meets the targets for the ratios, the errors and the cores. That ratio is flattered by a steady p99 of 66 ms, which is mostly steal time and the tunnels.
- **What the changes gained,** against other VMs and so without alternation: 155 cores instead of 183, and a median generator's p99 in the launch of 57 to 62 ms instead of 69 to 76. The peak 7 to 8 s after the epoch's start is gone.
  They cost node traffic: the uplinks are 46% in use instead of 30%, and the handover is later, with a median of 28 to 42 s instead of 20 to 25.
- **Every failure is that of a few VMs that lose a third to two thirds of their CPU time.** In `fleet` such a VM also runs the generator, whose retries then take more of its cores than the gateway does.
  Four of them went from refusals to timeouts and stayed there, and one did not recover when its steal time fell under 10% ([bug 509](../bugs/bug-509-fleet-latency.md)). Whether delayed refusals hasten that step was not tested on these VMs.
- **Routing now hides starved gateways.** With gateways at up to 63% of steal time, no routed control run failed a read, against 7.8% before. A generator on a starved VM cannot receive its 1 Gbit/s. Its client sheds the excess and recovers,
  but two such generators are 1.6% of the reads, and set the p99. **So `fleet-routed` fails both runs,** and this network cannot show 160,000 reads/s.
- **The typical read is unchanged:** 10 of its 14.4 ms are one copy on one link of 160 Mbit/s.

## The question for the fourth full run

All three tables are in the layout `full`, and new clusters are `lean`. One machine cannot show what 120 gateways cost each other, or their memory with 1,100 nodes. So, in `lean`, on VMs as they come, and with the generators on VMs of their own:

1. Where does the time of `fleet` go, and is the second peak after the epoch's start gone?
2. Do fills pay at full size? The same run with a build that never fills decides that.
3. At what rate does the routed fleet give way, and what gives way first?

A twentieth of the fleet checks the scripts first.

## The fourth table

`7991b41b` in `lean`, seed 52011, on 256 new VMs of 4 cores **as they came**: a mean steal time of 11%, and up to 63%. One run each, with profiles on: 15 s of steady load, then the launch, and the cut-off at 30 s.
The limits are those of the first table. No answer was wrong. **Both runs are void, and fail the limit on errors.**

The generators ran on the gateways' VMs after all. On the twentieth, four generators of 3 cores served six gateways. The two that used a gateway with 42% of steal time saturated their own VMs with retries, and failed their reads
at healthy gateways too; which side gave way first was not isolated. 120 generators of their own would need over 256 VMs, and this network then delays packets by seconds.

| | Limit | With fills | A build that never fills |
|---|---|---|---|
| **Typical read,** steady; in the launch | 3.3 ms cold | 16; 18 ms | 17; 19 ms |
| Its stages, ms: lag, client, gateway, **fetch**, body | | 0.7, 0.9, 0.1, **16.1**, 0.1 | 0.6, 0.8, 0.1, **16.4**, 0.1 |
| p99 by generator: median, p90, last | about 20 ms | 67, 311 ms, infinite | 91, 559 ms, infinite |
| The median generator's p99 in a steady second; in the launch's first | | 56; 88 ms | 76; 116 ms |
| Failed reads; the gateways that had nearly all of them | 0 | 2.0%; 3 | 4.3%; 8 |
| Steal time of those gateways | | 43 to 51% | 10 to 51% |
| **Phase: the controller starts the epoch** | 0.1 s | 3.1 s | 5.2 s |
| **Phase: a new owner holds its data:** median; p90 | 8.7 s | 32 s; not within 35 s | not within 21 s |
| Gateway VMs (median): Gimbal, generator, steal, idle; the rest is the tunnels | | 15, 8, 6, 49% | 14, 7, 7, 50% |
| Node VMs (median): Gimbal, steal, idle; waiting for a disk | | 17, 6, 53%; 0 | 19, 7, 48%; 0 |
| Cores in a steady second: gateways, nodes | 10 | 65, 72 | 66, 86 |
| Fetches of slivers in a steady second; in the launch's first | | 2,400; 6,400 | 6,400; 20,900 |
| A gateway's resident memory, with a cache of 95 MiB: median, last | | 395, 797 MiB | 372, 972 MiB |

- **Fills pay under the present rule.** They replace the slivers after a declined copy, which saves a sixth of the nodes' cores and a quarter of the typical p99. They cost the gateways nothing.
- **The last were last because they had stopped reading whole copies.** A healthy gateway read 19,139 copies, and two of the collapsed ones 160 and 5. They read slivers instead, at several times the cost. One of them had only 10% of steal
  time, so that state sustains itself.
- **The second peak is gone.** The nodes still take 20 to 50 more cores for four seconds after the epoch arrives, and the median generator's p99 does not move then.
- **A copy costs its many small writes.** A node spends 7% of its time on reading copies, and 35% on sending, most of it after a wake-up by the uplink's pacer.
- **A gateway's memory is the collector's target,** which doubles the cache too: 191 MB were live, and the target was 334 MB.

## The question for the fifth full run

Since the fourth, a gateway [decides on copies by the kernel's round trip](../bugs/bug-7840-gateway-never-starts-to-read-copies.md), a copy is [one write](../design/read-cost.md), the collector keeps less garbage, and handover has
[a new pacer](../design/pacing-by-idle-share.md). The first and third were shown only in virtual time and by arithmetic, since one machine has neither a starved VM nor 2,400 connections for each gateway.

Does `fleet` keep its "must hold" on VMs as they come, and with a selection? Is `fleet-routed` valid with generators on VMs of their own, and at what rate does it give way?

## The fifth table

`5e95acd6` in `lean`, on 256 new VMs of 4 cores. Their mean steal time was 15 to 17%, the highest of any table, and up to 67%. One run each. No answer was wrong. **All three runs are void, and fail the limit on errors.**

- *Selected* gave the gateways the 120 VMs with the least steal time in the first run, at most 12%. That helped little, since steal time moves: the same VMs then had up to 50%.
- *Routed* has no control run, a quarter of the corpus and the caches, and a crowd that grows from 0 to 90,000 reads/s in 45 s. Its generators had the best 85 VMs to themselves, and the gateways shared 120 of the nodes' 170.

| | Limit | As they came, seed 81001 | Selected, 81002 | Routed and growing, 81003 |
|---|---|---|---|---|
| **Typical read:** without caches; steady; in the launch, ms | 3.3 cold | 21; 20; 21 | 21; 19; 22 | 20 |
| Its stages in the launch: lag, client, gateway, **fetch**, body | | 0.7, 0.9, 0.2, **18.7**, 0.1 | 0.7, 0.9, 0.1, **20.9**, 0.1 | 0.4, **10.1**, 0.1, 8.6, 2.5 |
| **p99,** steady; in the launch | about 20 ms | infinite | 769; 675 ms | infinite |
| The median generator's p99, steady; in the launch | | 145; 102 ms | 93; 115 ms | 305 ms |
| Stages of the slowest 1% that succeeded | | 26, **1,311**, 63, 228, 8 | 8, **974**, 82, 237, 1 | 5, **2,638**, 0, 11, 211 |
| Failed background reads: without caches; steady; in the launch, % | 0 | 3.6; 7.3; 3.0 | 1.3; 0.8; 0.3 | 2.6 |
| Generators with over 1,000 failures, in the same runs | 0 | 7; 9; 5 | 3; 1; 1 | 23 |
| Their steal time | | 12 to 49% | 10 to 41% | 4 to 44% |
| **Phase: the controller starts the epoch** | 0.1 s | 4.5 s | 2.5 s | 2.0 s |
| **Phase: a new owner holds its data:** median; p90; last | 9 s (routed: 2.2) | 25; 41 s; not by 45 | 27; 41 s; not by 45 | 10; 13; 39 s |
| Gateway VMs (median): Gimbal, generator, steal, idle; the rest is the tunnels, % | | 15, 8, 12, 46 | 16, 8, 9, 47 | 21, 0, 11, 39 |
| Node VMs (median): Gimbal, steal, idle; waiting for a disk, % | | 18, 13, 48; 0 | 19, 17, 43; 0 | 9, 26, 55; 0 |
| Cores of Gimbal | 16 | 171 | 178 | 119 |
| A gateway's resident memory beyond its cache: median, last | | 262, 677 MiB | 228, 623 MiB | 278, 333 MiB |
| Storing the corpus | 5 s | 178 s | 204 s | 35 s |

### What stands in the way

- **A gateway whose VM is starved for a few seconds still collapses, and stays so** ([bug 509](../bugs/bug-509-fleet-latency.md)). Its clients' retries, on the same VM, then fill the cores: the failing VMs were about 5% idle, some at only 10 to 14% of steal time.
  **Wrong guess: that the loss of whole copies was the cause.** The collapsed gateways now read 2,000 to 11,000 copies instead of 5 to 160, and collapse as before. These VMs cannot separate the gateway's part from the generator's.
- **The ratio of 0.88 in the selected run means nothing,** since such gateways set its steady p99. The median generator's ratio is 1.2.
- **The fleet shows no gain in cores.** It took 171 and 178, against a target of 130, and 155 in the third table. Steal time makes the figures of different pools incomparable, and no run had both builds on the same VMs.
- **Handover** takes three times its line-rate time at the median (25 and 27 s, after 32 in the fourth table), and 90% of the new owners finish within the run. It moves 7 to 8.6 Gbit/s for about 15 s, which is what reads leave the sources.
- **The typical gateway's memory is near its target** of 256 MiB, after 300 in the fourth table. A collapsed one's is not.
- **The routed fleet gives way at its generators.** The starved ones shed reads from the first second. The median read stays at 15 ms up to 110,000 reads/s, which is 2.1 Gbit/s for each generator, and takes 100 ms at 138,000: the tunnels carry 2.5.
  Gimbal then took 115 cores, and the nodes' uplinks were 20% in use. So the product's own limit is above what this network can show.
- **Storing the corpus took twice as long as in the fourth table,** whose two runs took 85 and 140 s. A first public upload now also [reserves its generation](../bugs/bug-7304-private-upload-revives-a-hidden-public-record.md). That and the steal time were not separated.
