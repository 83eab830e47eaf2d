# Bug 5781: a lean rebuild delays reads

- **Found by** `gimbal-lab bench rebuild-node --scale 0.3 --set cluster.layout=lean`: 2.9% of the reads failed, and in a later run the p99 rose from 56 to 308 ms.
- **Cause 1, the spike at the start.** The lab stores its corpus on uncapped links, which left the nodes' credit rates at 70 to 140 MB/s on links of 6 MB/s. Only traffic at that rate corrects it, and reads use
  no credits. So each node granted its first decode's replies at once, and requests waited behind them. In the full layout a standby node rebuilds, which has the initial rate and serves no reads.
  **Fix:** in the lean layout, an epoch's first repair resets the rate. By arithmetic it regains 1 GB/s in 0.3 s. Test: `TestLeanRebuildBuildsNoQueueOnTheDownlinks`, 643 ms before and 36 ms after.
- **Cause 2, the rest of the rebuild.** A new owner without a source was asked like any other, and its misses counted against all its slots.
  **Fix:** the owner of an incomplete slot is an alternate, and its misses there count apart. Test: `TestSlotUnderRebuildDelaysNoRead`.

The simulation, in virtual time and so without any cost of CPU time, had 24 nodes on links of 5.9 MB/s at half load, 64 shards and 384 MiB of content. Each cell is one run: the p99 in ms in the rebuild's first 2 s,
and the highest in the later windows of 2 s. It was 27 to 33 ms before the loss, and no read failed.

| Build | 1 node lost | 4 nodes lost |
|---|---|---|
| Before | 126; 57 | 138; 96 |
| Fix 2 | 105; 56 | 93; 61 |
| Fix 2, with the corpus stored on capped links | 46; 46 | |
| Both fixes | 45; 43 | 55; 60 |
| Fix 2, full layout | 32; 35 | |

**Wrong guess:** that the downlink's shaper drops packets, and that the 308 ms are a retransmission timeout. It dropped one packet in a run of the lab.

**Not tried:** resetting the rate after any pause, as TCP does. That would also cover the full layout, but would slow the first upload after each pause.

On real processes without a core limit, one run with both fixes had a p99 of 44 ms before the loss and 47 ms after it. [Bug 5782](bug-5782-lean-rebuild-on-busy-cores.md) has the runs with one.
