# Bug 5782: the start of a lean rebuild delays reads on busy cores

- **Status:** open, and improved with bug 5622: one run at full size had [a ratio of 1.2](../design/epoch-start.md#result). A second, at `a8f6e91c` for 25 s with 3 GB and seed 29331 on 20 reserved cores of a shared machine, had 1.00 and 1.08 (p99 24 and 22 ms). It was what remained of [bug 5781](bug-5781-lean-rebuild-delays-reads.md).
- **Cause.** Not isolated, but it needs the scenario's core limit, and ends within 8 s. Every node is a new owner at once, and connects to all others, so it is probably
  [bug 5622](bug-5622-rebuild-saturates-the-cores.md) for a single lost node.
- **Test.** `TestLeanRebuildOfANodeKeepsTheLatency`. At its scale of 0.25, beside the seven other scenarios of `test/latency`, it had a ratio of 6.4 at `38c63f8c`, with a load average above 300.

Each row is one run of `bench rebuild-node --scale 0.3 --duration 20s` with 1.8 GB of content, on a shared machine with a load of 60 to 150. Reads took about 60% of the 6 cores.

| Layout, cores, seed | p99 in ms, control; test | Ratio in 0-8, 8-16 and 16-20 s | Failed reads of about 5,000 |
|---|---|---|---|
| lean, 6, 5784 | 80; 1,156 | | 2 |
| lean, 6, 5785 | 110; 1,252 | 12.6, 1.2, 1.7 | 16 |
| lean, 6, 5787 | 95; 506 | 4.8, 1.1, 2.2 | 0 |
| full, 6, 5787 | 77; 66 | 1.5, 0.7, 0.8 | 0 |
| lean, no limit, 5786 | 44; 47 | 1.0, 1.2, 1.1 | 0 |

**What failed.** The random delay before an epoch's first repair covers 1 MiB, although a decode fetches 4 MiB. With 4 MiB, seed 5785 had 80 failed reads in its first 8 s, on busier cores. It was not kept.

**After the fixes** of [bug 5900](bug-5900-all-blobs-at-risk.md) and of the pacer, and with recycled buffers, no read failed in the 9 runs of the comparison. They were not measured apart. On 6 cores the ratio was 1.2 to 1.6.
On 4 cores, 84 to 89% busy during the rebuild, it was 1.3 to 2.99, where `full` had 1.0 to 1.7 but restored a tenth as much. Probably every node runs at the pacer's minimum there, and in `full` only one.
[The comparison](../design/lean-layout.md#the-default) has the figures.

**At `0416ac3d`,** `rebuild-node --scale 0.25` had a ratio of 2.11 on one seed. Two more were void at 20% steal time, with 6.69 and 3.61. See [the fourth benchmarks](../benchmarks/fourth-benchmarks.md).

**With [pacing by idle cores](../design/pacing-by-idle-share.md),** one run at a scale of 0.2 restored twice as much as before, with a ratio of 2.5 in its first 20 s. Both runs had steal time.
