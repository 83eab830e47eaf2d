# The start of an epoch on busy cores

## Problem

`rebuild` had a ratio of 19 to 33 in its first 20 s ([bug 5622](../bugs/bug-5622-rebuild-saturates-the-cores.md)), and `busy-cores` over 3 ([bug 5740](../bugs/bug-5740-launch-on-busy-cores.md)).
The suspect was the reaction time of the [pacer](background-pacing.md). Figures are from 32-core VMs that ran nothing else, with under 2% of steal time.

## Where a rebuild's first seconds went

`perf record -g` of all processes, in intervals of 250 ms. Reads left 9 of 20 cores idle.

| Work | CPU s | Why the pacer missed it |
|---|---|---|
| Index sync of 132 new owners, within 1.25 s: handshakes 3, polls and merges 3, their socket calls and wake-ups 4, collections 1 | 11 | It was not paced |
| The first batches of all nodes, about 150 MB within 4 s | about 20 | [Every blob looked at risk](../bugs/bug-5900-all-blobs-at-risk.md) |
| The committee and its heartbeats | 1 | It cannot wait |

The two large items explain why earlier trials failed. The false risk lasts until most nodes have reported, so a slower start of the epoch prolonged it. Pacing the polls alone, on shared cores,
left the burst of repairs, even with the pacer held at its minimum. And the polls' own functions are a small part of what they cause.

## Changes

1. For 5 s, a slot whose healthy owner is also its voter does not count as absent.
2. A new owner pauses 300 times the core delay per poll, and four times per merged record, for at most 6 s. This needs no state, and costs nothing on idle cores.
   **Tried first:** admitting polls through the pacer. At its minimum that is one handshake a second, so a second rule had to force them anyway.
3. Above twice its target, the pacer falls at once from the *used* rate. A link-limited handover had a rate of three times its usage, and so ignored three times the target.
4. Every node defers its next heartbeat and its loops by up to a thousand times its core delay, at most 1.5 s. Neither this nor 2 applies if writes need the new owners for a quorum.
   A read of an absent blob ends the heartbeat's deferral ([bug 6550](../bugs/bug-6550-deferred-heartbeats-refuse-reads.md)).
   **Removed again:** a new slow start in each epoch (`c6b8bed4`). Change 3 had always acted earlier, and rapid epochs would have held the rate at its start.
5. [The minimum rate rises while it limits the work](../bugs/bug-5901-pacer-starves-work.md). So only started shared pairs still skip the pacer after 2 s.

`rebuild --duration 35s --skip-control --set corpus.size_mb=4000`, seed 5902, one run each, at `c6b8bed4`. The zone is declared lost at 12.7 s. Before that p99 is 29 to 38 ms.

| | p99 of each 5 s from 10 s on, ms | Failed reads | Repair in the last 10 s, MB/s |
|---|---|---|---|
| `baaf5187` | infinite, 1,179, 48, 69, 71 | 373 | 25 |
| With the changes (two runs) | 52, 53, 49, 60, 58; 57, 43, 49, 43, 56 | 0 | 17, 20 |
| The same with half the target | 47, 46, 38, 44, 47 | 0 | 23 |
| With the changes, lean layout | 44, 38, 38, 33, 46 | 0 | 73 |

## Where a launch's first second goes

A patched lab repeated `busy-cores` on one cluster, with restarted gateways, and switched variants between trials. The table has the background's p90 in the launch's first second, in ms; that of a control run is 13.
Each cell lists all quiet trials, and only the cells of one column share a VM. The second VM's builds parsed a committee three times slower, which has since been fixed.

| Variant | Notice of 9 s | Notice of 8 s | Notice of 20 s |
|---|---|---|---|
| No rotation | 71, 52 | 137, 66, 62 | 51, 40, 50 |
| `2c4fb63c`, which met the limit: no rotation; rotation (2 to 5% of steal time) | 73, 67; 142, 117, 131 | | |
| `baaf5187` | 142 | 207, 419, 314 | |
| The pacer held at its minimum | 109 | | |
| A decrease from the used rate; also paced polls | 205, 140; 115, 128 | | |
| Changes 1 to 3 | | 311, 197, 273 | 131, 169, 150, 97 |
| Also no routing state for 1.5 s | | 228, 187, 559 | |
| Also a handover window of 80 ms instead of 250 | | 226, 166, 273 | |

**Wrong guess: that the pacer was the regression.** The older build has the same first second, and even a pacer at its minimum leaves most of the rotation's effect. The crowd alone fills the cores for
0.5 s, so each further CPU second adds about 40 ms. In the last column the epoch began 0.45 s after the crowd, and the rotation added 3.1 CPU s to the first 1.25 s:

| Parsing the committee | Heartbeats, at both ends | Reconcile loops | Handshakes | Planning and status | Gateways | Handover in flight, and the rest |
|---|---|---|---|---|---|---|
| 0.55 | 0.5 | 0.3 | 0.2 | 0.3 | 0.3 | 0.95 |

That led to change 4. The scrub also ignores the cores: at 2 MiB/s on each of 165 nodes it takes 0.3 to 0.6 cores while a pass runs.

## Result

`a964098b` with later changes of the read path, with control runs. One run per figure, and no read failed.

| Scenario, duration, corpus, seed | p99 and control, ms | Ratio (limit: 3) | Idle cores; links used, % |
|---|---|---|---|
| `rebuild`, 40 s, 5 GB, 5907 | 47, 22 | 1.76 and 2.45 in each 20 s | 53; 9 |
| Lean `rebuild-node`, 30 s, 5 GB, 5908 | 27, 23 | 1.18 and 1.08 | 22; 13 |
| `busy-cores`, the launch's 20 s, 5904 and 5910 | 98, 23; 73, 23 | **4.27; 3.20** (cold: 4.82; 3.83) | |
| `churn`, 30 s, 2 GB, 5909 | 40, 29 | 1.49 to 1.69 by epoch | 27; 48 |
| `no-standby`, 40 s, 4 GB, 5906 | 132, 67 | 2.40 and 1.89 | 35; **0.1** |
| `handover-cores`, 30 s, 6 GB, 5905 | 97, 42 | 2.33 | 35; **1.2** |
| The same, 40 s, 5911 | 47, 40 | 1.20 | 26; 25 |

The last three ran beside another cluster, on separate cores. The handover of `no-standby` ended after the reads, at 67 s. No older build ran beside these rows.

**What stands in the way.** `busy-cores` still exceeds its limit, and change 4 has no measurement of its own. The launch alone leaves no idle core for 0.5 s, so the rotation must cost
almost nothing then, or small reads must go first among the crowd's. Untried: the controller hands the committee to uninvolved nodes later.

At 75% load a handover can stay near the minimum rate, far from 60% of the idle cores. By the code, a standby node's baseline stays 0 and its target 1 ms, because its rare reports decay in between.
"Let a standby node learn its baseline from rare reports" held them instead. Beside the last row it used 35% of the idle cores and 28% of the links, at a p99 of 60 ms. One pair of runs does not
establish a gain, and its effect on a launch is unknown, so the next commit removed it.

## Leaving it to the kernel

A process on 4 cores hashed on two locked threads, and woke a goroutine every millisecond that allocated 32 KiB. Eight other processes saturated the cores for half of each second. Two runs of 4 s each:

| Hashing threads | The goroutine's delay at p99, ms | Hashed, MB/s |
|---|---|---|
| None | 6.5, 5.4 | |
| Normal priority | 8.4, 12.5 | 2,590, 2,500 |
| Niceness 19 | **262, 338** | 2,190, 1,880 |
| `SCHED_IDLE` | **458, 433** | 1,430, 1,500 |

A descheduled thread keeps its P, so a collection cannot stop the world until the burst has ended. Only a separate process would avoid that, and most of the work's CPU time is per message, in code that reads share.

## An epoch that moves nothing

Its cost followed the blob count, and profiles showed `scanShards` opening every whole copy. That scan is the renewal of the [leases](lasting-copies.md). They lasted 24 epochs, so every epoch renewed a twelfth of the partitions.
The limit is no work per blob at all: a lease needs renewal only once the revocation lists no longer reach back to it.

| Option | Verdict |
|---|---|
| Keep each lease's epoch in memory | Saves opening the file, but not the renewal, which is a lookup at every owner. |
| Renew 12 epochs after the last scan, not at fixed epochs | Built. At hourly epochs the scan of every 6 hours then always comes first. Alone, it moves the cost of faster epochs to the twelfth: 0.12 to 0.26 CPU s eleven times, then 0.9 to 1.1. |
| Keep about 1,000 older revocations per partition, and renew by their count | Not built. The holder must predict the other nodes' lists, and a cluster with many deletions gains nothing. |
| Let the lists reach back to the floor | Seven days of deletions in every gateway and edge. |
| **Let them reach back to the start of the previous era** | Chosen. Every process derives it from the committee, and the renewals follow the time instead of the epochs. |

The periodic scan now has a random time for each partition, so it no longer follows an epoch's start either. With eras under 6 hours, epochs still cause renewals, at most twice per era.

**Safety.** A table accepts a lease only from the first epoch that all its pages cover, so the window's length is no part of the argument. One rule did depend on it: a node withholds its list while an undecided
record of the window may be missing. Its reply now states how far back it looked. That of d74b435e states nothing, and counts for 24 epochs.

Four nodes with 256 partitions and blobs of about 10 bytes, on tmpfs and shared cores. Each of 14 epochs was followed by 4 s, whose idle cost is 0.12 to 0.2 CPU s. One run each; a first run of the last cell took 15.7 s while another cluster overloaded those cores, with 0.15 to 0.2 s in the epochs before and after that.

| CPU s of the nodes | 24,000 blobs | 240,000 | Factor (target: 2) |
|---|---|---|---|
| `ae6c52f4` | 6.4 | 15.2 | 2.4; about 3 without the idle cost |
| With the change | 2.2 | 3.1 | 1.45 |

The controller took 1.3 to 1.6 CPU s in all four runs, and the gateway 0.2 instead of 0.6 and 1.1. So index sync, collection and confirmations add nothing that shows at this size. By the code, a moved slot scans only its partition,
in which it has a pair of every blob anyway; that was not timed.

**Costs.** At hourly epochs the tables hold the deletions of 24 to 48 hours instead of 24, under the same limit of 8,192 per partition. A full list now drops its earliest epoch, where it dropped its first entries and,
after a restart, covered almost nothing. An edge learns those blob keys for as long, and its `X-Expires-At` can be as old. A node's start still checks all its copies.

## The controller on 1,000 nodes

On the fleet it started an epoch 2 to 5 s after the request, against 0.1 s of planning. `BenchmarkScale` with 1,000 nodes signs after 0.28 s, so the protocol's three commits were not the cause.

A profile of the fleet's controller had 9.4 of 19 CPU s in `GetStatus`. **Wrong guess: that one call takes 0.4 s.** It takes about 25 ms, but the lab on each of 135 machines polls the status from the moment of the request, to find a source
to slow down. Those calls filled the controller's four cores. Any monitor can do the same, so the controller changed and the lab did not: concurrent calls share one build that began after all of them.

The phase `polled` of `BenchmarkScale` repeats that on 4 threads of shared cores, with the builds alternating:

| | Before | After |
|---|---|---|
| `rotate` answers, s | 2.1, 5.6, 4.2 | 0.69, 1.4, 0.70 |
| All agents have the epoch, s | 2.2, 8.2, 5.0 | 0.81, 2.1, 0.83 |
| CPU s, with a handover of 20 s | 4.9, 8.4, 6.0 | 2.3, 2.4, 2.2 |

Another 1.3 s of that profile counted the votes of every partition for each new owner's report, under the mutex of all heartbeats. A partition that has its quorum is now counted once per tick. That was not timed by itself.

**What remains,** by the code: a rotation waits up to 4 s for every gateway's probes of the standby nodes, since one failure makes a node ineligible, so a starved gateway sets that time. A busy node defers its report of the epoch
by up to 1.5 s (change 4 above), and the lab polls for it once a second. A run of 330 real nodes, which was to time the probes, never became ready on shared cores.
