# The default shard count

## Problem

`n` is fixed when a cluster is created. More shards spread a read over more links and make a loss less likely. They also
cost more messages per read, more metadata per blob and smaller repair symbols. The default of 64 came from arithmetic.

## Measurements

Every cell has seeds 11, 12 and 13. No run had a failed read, a wrong answer or a lost blob.

**Reads.** `gimbal-lab bench slow --duration 20s --set corpus.size_mb=1200 --set cluster.shards=N` on an idle 32-core AMD
EPYC VM: 100 nodes at 50 Mbit/s, half loaded, without caches. The control run is the steady state. Cores are those of the
nodes and gateways for 310 MB/s, before the work in [read-cpu.md](read-cpu.md) on wake-ups and TLS records.

| n | Steady p50, ms | Steady p99, ms | p99 with 5% slow, ms | Cores | Node bytes per byte | Storing the corpus, s |
|---|---|---|---|---|---|---|
| 16 | 27, 25, 25 | 104, 90, 89 | 127, 116, 105 | 11.2, 10.6, 9.4 | 1.10 | 5.8, 4.2, 3.9 |
| 31 | 17, 16, 16 | 56, 49, 48 | 66, 55, 56 | 12.6, 11.6, 10.9 | 1.11 | 5.6, 5.3, 5.2 |
| **64** | (22), 12, 12 | (100), 38, 36 | (189), 40, 40 | (14.2), 12.8, 11.9 | 1.12 | (15.9), 8.3, 7.5 |
| 100 | 12, 11, 11 | 47, 42, 45 | 47, 42, 44 | 14.5, 14.3, 13.3 | 1.14 | 12.8, 11.0, 10.6 |
| 256 | 18, 18, 18 | 63, 61, 61 | 65, 62, 59 | 16.7, 16.6, 15.5 | 1.15 | 17.0, 16.3, 14.8 |

The values in parentheses are from the first run on that VM. During it and the next two, the VM waited 615 s for its host's
processors, against 2 to 18 s in each of the other groups of runs.

**Storage and repair.** `outage --scale 0.25 --duration 40s --skip-control` on one 8-core VM per seed: 6 to 11 of 28 nodes lose
their disks at 35% load. The 200 KB column is from `steady` with blobs of that size only. Stored bytes differ by under 2%
between seeds. The last column is arithmetic, for 333 of 1,000 nodes down at random.

| n | Stored, standard corpus | Stored, 200 KB | Repair bytes per restored byte | Repair, s | p99 of the run, ms | P(blob unreadable) |
|---|---|---|---|---|---|---|
| 16 | 4.15 | 4.2 | 1.15, 1.14, 1.15 | 46, 47, 45 | 99, 94, 93 | 4e-3 |
| 31 | 4.37 | 4.6 | 1.14, 1.13, 1.14 | 48, 51, 47 | 86, 105, 85 | 7e-5 |
| **64** | 4.71 | 5.8 | 1.17, 1.19, 1.19 | 56, 62, 59 | 106, 120, 116 | 1e-8 |
| 100 | 5.14 | 7.7 | 1.25, 1.25, 1.26 | 75, 94, 86 | 105, 149, 146 | 4e-13 |
| 256 | 8.7 | 25.7 | unfinished | over 150 | 193, 323, 407 | 4e-38 |

## Choice

**64 stays.** It has the lowest p99 in both states, and is the only count that meets the steady target of 38 ms. It is also the
largest that stores 200 KB within 6 times its size.

The runner-up is 31. It stores 7% less (20% at 200 KB), reads with 9% less CPU, and uploads and repairs faster. But its
p99 is 30 to 40% higher, and a third of the nodes down makes 2,800 of 40 million blobs unreadable instead of 0.4. It suits a
cluster of about 30 nodes or fewer, where each node has a shard of every blob anyway.

## Wrong guesses

- That CPU would follow the message count, which is 6, 11, 22, 34 and 86 slivers per stripe. From 16 to 64 it rose by a
  quarter. Requests to one node are batched, and on capped links much of the cost is per packet.
- That 100 nodes at 12.5 Mbit/s would stand in for the standard cluster on 8 cores. They kept the cores about 75% busy, and
  the outage failed reads at every count tried (16, 31 and 64), so those runs measured the processors and were stopped.
