# The lab's links and load generator

The lab has to shape 1,100 links, run beside other labs on one machine, and stay on schedule while the
cluster under test collapses. Figures are from a 32-core AMD EPYC VM that other work kept busy.

## Namespaces

| Option | 1,000 hosts | After SIGKILL |
|---|---|---|
| Named namespaces, with `ip` and `tc` run for each host (the prototype script) | 40 s | They stay, and need a search for stale names |
| **Anonymous namespaces, netlink from the lab's process** | 4.5 s | The kernel removes them |

`BenchmarkCreateThousandHosts` gives the second figure. `BenchmarkShapedDownload` reads 5.96 MB/s through a
50 Mbit/s link, where the TCP payload rate is 5.98.

Wrong guess: that the kernel removes a namespace as soon as its processes are dead. Sockets with unsent data keep it
for minutes. That is harmless inside an isolated lab, but on a real host the second benchmark failed with "file
exists". The lab now deletes its links there, and a new lab deletes those of a dead one.

## Lowering a rate blocked the link

`tbf` keeps its queue when its rate changes. A queued segmentation-offload packet that is larger than the new burst
never gets enough tokens, so a node that should have been ten times slower was dead.
`TestLinkKeepsFlowingWhenRateDropsUnderLoad` hangs without the fix.

- Keeping the old burst would let 25 KB, two slivers, pass a slow link at once. Rejected: it hides the fault.
- **Dropping the queue when the rate falls** costs one burst of loss at the start of the fault. Chosen.

## The generator in a retry storm

`launch` on the baseline makes nearly every attempt time out, and each timeout closes a connection.

| Generator | Its cores | Lag p99 | Time to finish after the last request |
|---|---|---|---|
| Plain `net/http` | 7.5 | 1,901 ms | over 60 s |
| Closing with a reset, 49,000 local ports, at most 10,000 open attempts, `GOGC=400` | 2.7 | 257 ms | under 20 s |

One run each, and the four changes were not measured apart. The first profile had 40% in `connect`, searching for a
port among sockets in TIME_WAIT, and 35% in the collector's scan of blocked goroutines. Both runs are void by the
10 ms rule, but no lag can explain 97% of reads failing. With a healthy cluster the generator takes 0.6 cores for
300 MB/s, with 3.6 ms of lag.

## Links across machines

| Option | For | Against |
|---|---|---|
| A FIFO in user space, below the product's scheduler | No root | A second shaper to validate; nodes are no longer the real binary; the product's socket-level pacing sees no real queue |
| `htb` on the host's interface, by source port | No namespaces | Shapes neither downlinks nor a node's outgoing connections |
| **The same namespaces, behind address translation** | One shaper and the real binary everywhere | Changes the host's forwarding setting and nftables |

The user-space link was not built, so there is no comparison with it. At 1,000 nodes, the shapers' interrupts and the receive work in them take [a sixth](../benchmarks/scale.md#profile) of the CPU.
Larger frames with the same burst make the kernel's link cheaper, and [agree with it](../benchmarks/scale.md#requests-packets-and-the-epochs-start) at 100 nodes.

## Results that merge

A run of 80,000 reads/s has five million samples a minute. Each host instead keeps, for every second, histograms with
1% buckets by kind, size and coldness. They add up without loss, and any window of whole seconds can be cut from
them afterwards. Coldness needs the order of all reads, so every generator computes the whole schedule and its
reference LRU from the seed, and then keeps only its own share.

## The peers agree with the prototype scripts

Short runs (6 to 9 s) of `gimbal-lab peers` against 30 s runs of the shell scripts that preceded it:

| | Lab | Scripts |
|---|---|---|
| MinIO, steady p99 | 113 ms | 112, 121 ms |
| SeaweedFS, steady p99 | 1,809 ms | 1,939, 2,164 ms |
| SeaweedFS, timeouts with a slow and a rebuilding node | 19% | 18%, 19% |
| CPU s/GB of MinIO, SeaweedFS, nginx | 20.4, 9.2, 0.73 | 15.4, 7.4, 0.53 |

The lab's CPU figures are a quarter to two fifths higher for all three. Its machine was busy, and its traffic between
nodes crosses veth links instead of loopback. Only figures of one run should be compared.
