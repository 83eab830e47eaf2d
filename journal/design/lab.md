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

## The method in detail

As of `d74b435e`. [The manual](../../docs/internals/lab.md) has the outline.

- **Links.** Each direction is a FIFO with a burst of 4 ms (at least four frames) and a queue of 50 ms. The
  product is told nothing of rates or faults. The controller and the load generator are uncapped, and so are gateways without `cluster.gateway_link_mbit`.
  *Capacity* is the sum of the members' uplinks, headers included.
  On one host, uncapped gateways share the router's namespace, so the kernel counts a packet in a node's downlink queue as part of the gateway's
  backlog. That slows uploads, severely at 5 Mbit/s. `cluster.router_hop: true` prevents it, for some CPU time.
- **Delay.** `cluster.round_trips` holds packets in the lab's own process, through a TUN device, since many kernels lack `netem`. It adds to the lab's CPU time.
- **Corpus.** It is uploaded with links uncapped, at the rate of the slowest node, and the runs begin once no node lacks any of it. Each blob is a slice of 32 MiB of seeded random bytes, so the
  generator checks every byte with one comparison. `--set corpus.preset=vanterra` puts 95% of the bytes in blobs of 8 to 100 MB, which only ranges read.
- **Layout.** It is `full` unless `cluster.layout` is `lean`.
- **Background** reads run throughout. A **crowd** adds reads of a few new blobs, as in a launch.
- **Load** is open loop. Latency runs from the scheduled send to the last byte, retries included, and is
  infinite for a failed read. Quantiles are rounded up by at most 1%.
- **Retries.** Three layers each try three times with a 2 s timeout (per started 10 MB), at once and ignoring
  `Retry-After`. A layer that times out does not stop the one below, so one read can cause 27 attempts.
  A generator has at most 10,000 attempts open; further ones time out unsent (`unsent_attempts`).
- **Control run.** The same background requests run first without crowd or events. A ratio divides the p99 of
  the test run by that of the same seconds of the control run, for reads up to 10 MB. With caches, another control run
  without caches or edge comes first, and the lower p99 of the two counts. The gateways restart between them.
- **Routed** reads (`retries.routing: owner`) use the Go client with [routing](../../docs/clients.md#routing). All reads of a generator share one client, as those of `gimbal-s3` do.
- **Reported apart,** and left out of ratios and errors: streams, noise, and the clients of a throttled or slowed gateway, unless they route or use an edge.
- **Streams** are clients that read large blobs at their own rate, through a 128 KiB socket buffer, and cannot catch up after a
  stall. They try three times, a second apart, never resume, and stop when the run ends.
- **Noise** is requests from one further source address, without retries.
- **Cold** reads are those that an LRU of 256 KiB chunks, as large as all caches together, would miss.
- **Void.** A report is void if the generator starts requests more than 10 ms late at p99, if the corpus's repair had not ended, or if a check marked `precondition` fails.

`sudo bin/gimbal-lab rotation` runs 200 scheduled rotations, 7 s apart, on 40 nodes and 8 standby ones. It takes 24 minutes and
8 GB of memory, and needs `nft`. Each disk is a tmpfs of 64, 128 or 192 MiB, with a matching weight, and about 75% full. Two gateways
without caches get 40 reads and one expiring upload a second, none retried. The eviction timeout is 30 s, and nodes run as
`gimbal-lab node`, so that their disks can fail.

One fault lasts 4 to 8 rotations, and the next begins 1 or 2 later. A fault hits all standby nodes, or 5% of the owners, new or
old: a firewall against one gateway, both or the peers; a disk that fails, hangs or is half taken by another file; or a link on
which a handover takes three rotations. The run fails if a request does, a disk passes 95%, under three quarters of the rotations
move 5% of the slots, or `status` does not explain one of the others.

`sudo bin/gimbal-lab soak` is that run without faults, for an hour: 20 nodes with larger disks, and rotations 18 s apart. It also uploads and deletes 20 blobs a second,
with a tombstone retention of 2 minutes, and finally expects a 404 for every deleted or expired blob. For each tenth of the rotations, it prints the median memory, goroutines and descriptors of each role,
the records of the largest index, the handover time and the reads' p99. It fails if the last three tenths exceed the third to fifth by 20%, or by 50% for a time.

Nodes and gateways are assigned round-robin to the hosts with that part, and the controller runs on the first
host, alone if that is given as `HOST=controller`. If the `gateway` and `load` hosts are the same and have equal numbers of gateways, each generator reads
only from its own host. The report lists the slowest hosts with their idle and steal time, and says if a host's file is missing. The `cut_off` event drops all packets of some hosts' nodes.

On a network with large frames, `--set cluster.mtu=N` gives the links the same size and saves CPU. `fleet` sets 32,000.
Its crowd is a request rate, not 60,000 connections. Write to a new VM's memory once before a run: the first access to a page can take ten times as long as later ones.

Nodes keep their namespaces and kernel links. To reach them, the lab changes each host's own network: it turns
on `net.ipv4.ip_forward` (and leaves it on), routes 10.201.0.0/16, and adds the nftables table `gimbal-lab201`,
which translates TCP ports from 10000 up. The first host listens on 7000, 7010 and 7030, and gateways from 8000 up,
with public reads, so use a private network. The `lose_` events, `aging`, `core_load`, `round_trips`, `include: busiest`, `--edge`, `read_back`, gateway links, TLS, client
addresses and a limited page cache need one host.
