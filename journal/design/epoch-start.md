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
