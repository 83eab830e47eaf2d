# What an idle node costs

## Problem

The targets are 0.5% of a core and 64 MiB. At 1,000 nodes on a busy machine, a node took 0.6% and 67 MiB.

## What wakes it

`perf` over 400 idle nodes put about two thirds of the samples in digest polls, with the scheduling and kernel work around them.
A node polled all its 110 to 130 peers every 12 s and answered as many. Each message finds the process asleep and its
caches cold, so a poll costs its two ends about 0.4 ms: the count matters, and the handler's code hardly does.

The other suspects were small. In a profile after the change below, heartbeats are 3% of the busy samples, the transport's tick 3%,
the store's timers 2%, and the runtime's monitor thread 7%. Package initialisation, etcd's included, leaves about 3.5 MB on the
heap. Over half of the resident memory is the program's file, which all processes of a machine share.

## Options

`gimbal up --nodes 400` on 8-core VMs. CPU is from `schedstat`, over 36 to 54 s that start 10 s after the cluster is ready.
The variants of a group ran on one VM, alternately.

| Group | Variant | % of a core | Context switches/s |
|---|---|---|---|
| 1 | Every peer at once, every 12 s | 0.43, 0.44 | 72 |
| | A quorum at once, the others after 1 s; every 18 s | 0.35, 0.37 | 52 |
| 2 | Polls 10 ms apart in random order, until the quorum; every 12 s | 0.49, 0.53, 0.51 | 71 |
| | **Batches of 8, 80 ms apart, in shard order, until the quorum; every 18 s** | 0.34, 0.30, 0.35 | 39 |

The second row was superseded by the [pacing of polls](handover.md) before it was committed. It also delayed a round by
1 s if one preferred peer was silent. Pacing gave every poll a timer, and in random order the rounds of different partitions together
needed nearly every peer. The chosen row fixes both. Its batches, order and period were not measured apart.

A longer period would slow the discovery of a missed write, so the gossip between rounds now covers two peers instead of one. At 1,000
nodes, that compares most of a node's partitions every 2 s instead of about half. The worst case rises from 15 to 22 s. Both are
reasoning; neither was timed. Heartbeats, and so failure detection, are unchanged.

## Result

`gimbal up --nodes 1000 --standby 100` on an idle 32-core AMD EPYC VM, alternately. The later commit also has one thread per node,
one connection between nodes and [its own TLS records](record-layer.md). Those were removed afterwards, and
`crypto/tls` keeps buffers for each connection, so memory may now be higher.

| | `df0ef1d` | `3c254a8` |
|---|---|---|
| CPU of a member, % of a core | 0.39, 0.42, 0.41 | 0.21, 0.23, 0.23 |
| Resident, mean MiB | 66.4, 65.9, 65.7 | 62.5, 62.6, 62.4 |
| Resident, largest MiB | 74, 71, 72 | 68, 69, 69 |
| Not shared, mean MiB | 28.7, 28.2, 28.0 | 24.5, 24.5, 24.4 |
| Ready, s | 25.6, 16.8, 16.4 | 17.6, 18.0, 16.9 |

Memory then met its target only on average. Unmapping the program's pages after start-up would lower the figure and free nothing, so it
was not done. A node that keeps the default thread count on a large machine was not measured.

## Releasing garbage

An idle node's live heap and stacks are 9 MB. The runtime kept 20 MB for them, since it lets garbage equal the live heap and returns
free pages slowly. A lower `GOGC` would also collect more often under load. Instead, a node that has served no client and no handover
since its last check, 4 to 8 s earlier, calls `debug.FreeOSMemory` if that frees 3 MiB and a quarter of the live heap.

`gimbal up --nodes 130 --standby 0`, in which a node has as many peers as in a cluster of 1,000:

| | Before | After |
|---|---|---|
| CPU, % of a core | 0.38 | 0.40 |
| Resident, mean MiB | 63.4 | 56.1 |
| Resident, largest MiB | 68.6 | 62.0 |

Of that, 37 MiB are the program's file. Each figure is from one run. With 400 nodes on an 8-core VM (`bc58479`), a node took 0.36% of a core, 50 MiB on average and 57 at most.

## With format 2

`gimbal up --nodes 130 --standby 0` on an 8-core VM, over 36 s that start 18 s after 100 uploads of 200 KB; one run each.

| | CPU, % of a core | Resident, mean MiB | Largest |
|---|---|---|---|
| `40aec3d` | 0.54 | 50.1 | 53.7 |
| `2f77e52` | 0.65 | 57.3 | 71.1 |

So the CPU target is missed on this VM, by both, and the memory target is met only on average. The program's file is now 40 MiB of that. The later
commit also collects twice before it releases memory, since pooled buffers survive one collection; that was not measured by itself. In an earlier
profile, index sync was most of the idle CPU time.

## Wrong guesses

- That the CPU and start-up misses were the product's. On an idle machine the old commit meets both targets.
- That ML-KEM is most of a handshake. `BenchmarkHandshake` takes 1.52, 1.25 and 1.62 ms for both ends; with X25519 alone, 0.97, 1.05
  and 1.18; with P-256 alone, 1.22, 0.95 and 1.10. Handshakes are 40% of start-up, which has time to spare, so the post-quantum exchange stays.
