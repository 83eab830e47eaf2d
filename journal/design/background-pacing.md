# One pacer for handover and repair

## Problem

Repair yielded no cores: in `rebuild` at 0.4 of its size, 3.5% of the reads failed. Handover yielded too much. Its target, a core delay of 0.4 ms, is
exceeded by reads alone at 75% utilization, so `handover-cores` left it 0.5% of its links. Over 30 ms it got 24%. And the repair that bypassed a
slow source took 3 cores in `launch`.

Every figure is **one short run**, on a quiet 32-core VM unless it says *shared*. Corpora were 40 to 100% of the scenario's.

## First design: a higher target, and repair in handover's class

Credits already throttled handover, so repairs of blobs that are not at risk took its class. Three scenarios ran side by side.

| Target, ms | `handover-cores`: utilization before and during, %; ratio | `busy-cores` at 0.4: p99, ms | `rebuild` at 0.4: ratio from 20 s on |
|---|---|---|---|
| Unchanged | | | 17.4 |
| 0.5 | 77, 78; 1.3 | 122 | 3.2 |
| 1 | 81, 76; 0.8 | 176 | 3.1 |
| 2 | 80, 84; 1.5 | 133 | 4.2 |
| 4 | 71, 82; 1.4 | 140 | 5.0 |
| 8 | 77, 88; 1.5 | 146 | 5.7 |

- **No one target fits.** Handover needs 8 ms at 77% utilization, and repair under 1 ms at 50%.
- **Credits come too late for repair.** Its 43 helpers read 25 times the result before they ask for credit. The delay also caused hedges, and 1.5 to 1.9 bytes moved per restored byte.
- The first 20 s of `rebuild` had a p99 of over 600 ms with every target. One cause: an epoch has no routing state at first, so all shards counted as absent and all blobs as at risk.

It was not committed to `main`.

## Chosen: admit calls, against a relative target

`BackgroundPacer` replaces the throttle in the credits, its smaller grants, its minimum per sender and the discount of paced uplinks. A throttled source can no longer look
slow or silent. The target is eight times the core delay without the work. In a queueing model, that gives the work 35 to 75% of what reads leave.

| Scenario | Before | After | Target |
|---|---|---|---|
| `handover-cores`, 16 s: idle cores used; links; p99 and control, ms | 0.5% of the links (shared) | 54%; 37%; 45, 26 | 60% |
| `handover-distant` at half size: links used | 24% (shared) | 52% | 60% |
| `launch`, 16 s: p99 and control, ms; cores | 68.5, 21.6; 13.4 | 47.4, 22.7; 10.1 | ratio 1.2 over 120 s |
| `rebuild`, 32 s: ratio in the first 20 s, and later; idle cores used | | **33, 5.3**; 72%; no failed read | **limit: 3** |
| `busy-cores`, 20 s with a notice of 3 s: p99 and control, ms | | 76, 21 | |

The first two include a slow start of about 6 and 3 s.

The trace of `rebuild` showed the cores saturated for 3 s at the start of the epoch, while the rate was at its minimum. That minimum, 256 KB/s on 132 nodes, then kept the delay
at 2 ms, which became the baseline and raised the target to 10 ms. In `busy-cores`, standby nodes kept that highest target into the launch. Four changes followed, **whose effect is not measured**:
a minimum of 64 KB/s, a baseline over 10 s instead of 5, a baseline that also falls during work, and a random delay before an epoch's first repair.

The index syncs and handshakes of an epoch's start remain unpaced, and start within 0.8 s on all receivers. They are the probable rest of those 3 s.
With the four changes, on shared cores and at 15% load, the nodes spent about 24 CPU s beyond their reads in the 6 s after the declaration, while the traced node's rate was 64 KB/s. That is 3 s of the eight idle cores.
In the profile, polls of the index sync took four times as long as handshakes. The next step is to spread or pace those polls after a loss.

A standby node's target now starts at 1 ms, not 10 ([bug 5740](../bugs/bug-5740-launch-on-busy-cores.md)). The rows of `handover-cores` and `handover-distant` precede that.

## Long round trips

| `handover-distant` at half size, shared | Links used |
|---|---|
| Before | 24% |
| Up to 32 calls of small slots in a stream, and a window for twice the round trip | 36% |
| The former, and [the end of a call first](../bugs/bug-5620-calls-end-together.md) | 52% |

**Wrong guess:** the window. It was not the limit while all calls ended together, and its change was dropped.

## Slow sources

A slow source keeps its pairs unless its mean rate would miss three quarters of the time until the deadline. This gives up `launch`'s target of twice the line-rate time, for the receiver of
that source. The `launch` row above has this and the pacer together. A reshuffle in the layout `full` still bypasses at once: all uplinks carry handover anyway, and by arithmetic the slow sources of `churn` would
never catch up. The test for slowness stays, because when every source is late, a repair only adds load.

## The CPU time of a byte

Computing symbols takes about 22 s/GB, half of it to copy the slivers from the page cache. Most of the rest is per message, as for reads. Neither was reduced.
On shared cores, receivers got 1.15 to 2.5 bytes per restored byte: replies that share a link all end late, so each was hedged. A repair now hedges only if no bytes arrive or at most `f` calls remain.
That took a simulated repair from 15 calls to 11, and was part of the `rebuild` row, which moved 1.23 bytes per restored byte.
