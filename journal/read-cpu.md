# CPU time of a cold read

## Problem

The target is half of SeaweedFS's CPU seconds per GB over all processes, for cold reads of 811 KB on average from 16
uncapped nodes, with TLS between processes. [benchmarks.md](../docs/benchmarks.md) has the result.

Behind capped links the same bytes cost six times as much. A read then goes to dozens of nodes, each of which wakes for one
or two slivers. That cost decides how many nodes fit on a machine, and on a full machine it decides latency.

## First round: the gateway

Method: `gimbal-lab peers --work cold-cpu --set corpus.size_mb=400 --duration 15s` (256 connections, closed loop) on 18
cores of a shared 32-core AMD EPYC VM whose other cores were busy. These are single runs in the order shown, not three
alternations, and equal builds differ by 10%.

| Build | CPU s/GB | Reads/s | Node bytes per byte |
|---|---|---|---|
| Read policy and class scheduler, fixed 20 ms hedge delay | 7.5, 7.3 | 2,179, 2,157 | 1.14 |
| The same, waking the fetch on every event | 7.2 | 2,376 | 1.14 |
| Final, under `perf record` | 6.5 | 2,761 | 1.06 |
| Baseline (`1656bd2`) | 9.4 | 1,553 | 1.23 |
| Final | 5.9 | 3,016 | 1.06 |

SeaweedFS measured 11.4 a minute later on the same cores, so the machine was about 1.5 times slower than when the
target was set. Half of that is 5.7, which is also missed, narrowly.

The step from 7.4 to 5.9 is the first three of these together with the gateway's recycling of stripe buffers.

- **A hedge delay that follows the response time.** With the processors saturated, a typical read took 50 ms, so a fixed
  20 ms spent the whole hedge budget on healthy nodes. Node bytes fell from 1.14 to 1.06 per byte, which is the headers.
- **Prefetching in the decode kernel.** The warm benchmark said 20 to 30 us per stripe, but the profile said about 100:
  with 256 reads in flight, slivers have left the cache before their stripe is complete, and the processor does not
  prefetch 22 short streams. `BenchmarkDecodeColdStripe` went from 142, 112, 88 us to 42, 47, 47 us, and encoding 4 MiB
  from 6.9, 6.1, 5.8 ms to 4.4, 2.2, 3.5 ms. Tiles of 16 KiB instead gave 93, 84, 85 us without prefetching and 49, 64,
  51 us with it. In the running gateway the kernel still takes about 70 us.
- **A five-byte sliver header** instead of CBOR. Encoding and parsing headers was about 3% of the first profile. It was not
  timed by itself.
- **Waking the fetch only when it can act.** Wrong guess: that this would matter at saturation. It does not (7.3 against
  7.2), because a busy process already handles many events per wake-up. It stays for lightly loaded gateways, where
  that is not so, but its gain there is unmeasured.

## Second round: wake-ups, copies and encryption

Profiles are from `perf record -g`, which includes the kernel. Runs are on 8-core AMD EPYC VMs:

- *Cold* is `gimbal-lab peers --work cold-cpu --set corpus.size_mb=850`, for 7 to 12 s.
- *Capped* is `gimbal-lab bench steady --scale 0.25 --duration 15s`, mostly with `--set corpus.size_mb=1600`.

Builds ran alternately, with seeds 1 to 3. The VMs share their hosts: on one of them, cold reads of nearly the same build took
between 2.4 and 5.3 s/GB within half an hour. Compare only within a row.

| Change | Measure | Before | After |
|---|---|---|---|
| Cached file reads bypass the scheduler (`ab352d5`) | capped, node cores | 1.75, 1.80, 1.89 | 1.31, 1.04, 1.35 |
| | cold, s/GB | 7.76, 5.93, 5.78 | 6.56, 5.87, 5.13 |
| No copy and no timer per sliver (`4973ee5`) | capped, node cores | 1.31, 1.04, 1.35 | 1.26, 0.94, 1.15 |
| | cold, s/GB | 6.56, 5.87, 5.13 | 4.42, 5.05, 4.51 |
| [Own TLS records](record-layer.md) (`0b676b3`, later removed) | cold, s/GB; both at once | 6.05, 5.58, 5.53 | 5.29, 4.70, 4.81 |
| One thread per node when nodes outnumber cores (`b559f94`) | capped, node cores | 1.26, 0.94, 1.15 | 0.81, 0.76, 1.10 |
| | `launch`, node cores | 2.85, 3.16, 3.24 | 2.13, 2.18, 2.53 |
| | `launch`, p99 ms | 287, 287, 379 | 287, 247, 340 |
| Fewer collections in the gateway (`9b1ee96`) | capped, gateway cores | 0.88, 0.88, 0.82 | 0.63, 0.65, 0.66 |
| Fixed encodings of a read's headers (`69e0d70`) | capped, s/GB | 16.4, 18.2, 19.8 | 15.5, 18.2, 18.9 |
| **All** (`5ecc841` against `f1d21fc`, with other work in between) | cold, s/GB | 7.01, 7.19, 7.28 | 4.88, 4.65, 5.17 |
| | capped, s/GB | 46.6, 50.0, 49.1 | 31.6, 29.8, 31.5 |
| | capped, p99 ms | 80, 87, 100 | 81, 72, 83 |

- **The runtime's monitor thread** was 14% of all samples on capped links, and the nodes' schedulers 21%. Polling the
  sockets' queues, the first suspect, was 1%. An ordinary system call in an idle Go process wakes that thread, which then
  sleeps in steps of 20 us. `preadv2` with `RWF_NOWAIT` cannot wait for the disk, so it needs no scheduler. The wrapper
  is the lowest layer of the file system, so injected disk faults still apply. `mmap` was not built: a miss would block a thread
  without the scheduler knowing.
- **With two threads**, each request wakes the idle one through a futex, which then finds nothing to do.
- **The gateway's heap** is about 25 MB without a cache, so `GOGC=40` collected after every 10 MB. A 64 MiB ballast fixed
  that, but a 2 GB blob then took 257 and 275 MiB. A `GOGC` that follows the live heap (`3de4549`) takes 210 to 250 MiB,
  for about the same CPU time: 0.77, 0.79, 0.88 cores against 0.74, 0.78, 0.83.

### Variants without a gain

To resolve a few percent, some variants were switched on and off every 500 ms within one run. Those results are ratios of
CPU per byte, on over off, each with a standard error of about 0.02.

| Variant | Result | Decision |
|---|---|---|
| Reusing handler goroutines (`0462469`) | Capped: 22.5, 22.0, 21.0 s/GB; without, 22.3, 22.5, 22.2 | Removed |
| Encrypting without first copying a record's content (`71d1a8d`) | 1.00, 0.95, 1.02 | Removed |
| Preferring systematic slivers, by 2, 15 or 100 ms | 1.01; 0.99; 0.97, 0.97, 0.97 | No. Decoding waits for memory, as a copy does, and 100 ms would override the ranking. |
| Spreading the decode kernel's prefetches over its passes | 54, 56, 50, 53 us against 42, 49, 51, 42 | No |
| `TCP_NOTSENT_LOWAT` of 1 MiB instead of 64 KiB | 0.98, 0.98, 0.98, 0.95 | No. Those bytes could be neither reordered nor cancelled. |
| 128 KiB instead of 1 MiB of replies per connection | 1.01, 1.03 | No |
| `TCP_CORK` around a cached response | 1.05, 1.00 | No |
| cubic instead of BBR | Capped: 22.1, 22.5, 23.0 against 22.5, 22.0, 21.0 | The host's default stays. |
| Paced writes of 26 KiB instead of 13, at `--scale 0.5` | 31, 32, 33 s/GB against 29, 26, 29; p99 105, 215, 168 ms against 56, 55, 73 | No. Fewer writes were expected to save CPU; the cause of the loss was not found. |
| `MADV_HUGEPAGE` on pooled buffers | Cold: 3.99, 4.22, 4.03 against 4.13, 4.17, 4.49; nothing in the gateway alone | Left to the host |
| Transparent huge pages set to `always` on the host | Cold: 4.29, 4.02, 3.91 against 4.68, 4.34, 4.30. Capped: 20.9, 23.7, 19.8 against 24.3, 24.3, 27.2. Cached: 0.68, 0.63, 0.69 against 0.60, 0.62, 0.62 | The benchmarks use `madvise`. |
| At most 48 fetches at a time | 0.88, 0.93 | No. It keeps slivers in the processor's cache, but a fixed limit would cap throughput behind slow disks or links. |
| A cache of verified record signatures, or of index entries | Not built | The benchmark's 1,500 blobs would always hit it; cold reads of 40 million would not. |

## Where the time goes

Every figure from here on is from builds with the own TLS records, which were [removed afterwards](record-layer.md#decision).

Shares of all samples in Gimbal's processes during cold reads at 2.7 s/GB (`71d1a8d`):

| Work | Share | Avoidable? |
|---|---|---|
| `sendto` and `recvfrom` between nodes and gateway, with the virtual links | 21% | no |
| HTTP write to the client | 11% | no |
| `preadv2` from memory, and checksums | 9% | 1.5 points, with a vector CRC |
| Decoding | 7% | about 3 points |
| Copies in user space: into the write batch, and out of the record | 7% | about half |
| AES-GCM, both ends | 6% | 1.5 points |
| BLAKE3 | 6% | no |
| The record's signature and the index lookups | 4% | no |
| Framing, selection, HTTP headers, scheduler, collector | 29% | perhaps a third |

So about a fifth could still go, in steps that are each below this benchmark's noise, and a further tenth with a limit on
concurrent fetches that adapts. Gimbal's remaining work is mostly memory traffic. It therefore suffers more than SeaweedFS from a
busy host: the ratio of the two was 0.40 at 2.4 s/GB, 0.51 at 3.2, and 0.49 to 0.58 in six runs between 4.3 and 5.6.
**The target is mostly missed, by up to 16%.**

A cached read is 70% `write`, of which half copies the bytes and clears the kernel's pages; `net/http` and the handler are most
of the rest. Gimbal took 0.46 and 0.48 s/GB against nginx's 0.59 and 0.61 on one VM, and 0.78 against 0.76 when its host was busy. On two others, whose kernel clears each
page that it allocates, it took 1.08 to 1.38 times nginx's in five runs: `sendfile` allocates no pages. Matching that would need a cache in
files or pinned pages, which was not built.

On capped links with 55 nodes, a node's profile is flat: the scheduler and `epoll` 15%, paced writes 13%, the disk read 8%, the
index lookup 7%. Each step runs from cold caches, so the index lookup takes several times its 5 us in a loop. What is left is
the number of requests, which the [read policy](read-policy.md) trades for latency.

## One 2 GB blob

`curl -T` and `curl` against a fresh `gimbal up --cache-bytes 0` on tmpfs, with all 20 processes on one 8-core VM, alternately:

| Build | Write, MB/s | Second read, MB/s | Gateway's peak above idle, MiB |
|---|---|---|---|
| `5ecc841` | 133, 171, 146 | 970, 925, 880 | 207, 204, 208 |
| `e53026d` | 187, 172, 193 | 1,569, 1,128, 1,184 | 223, 218, 206 |

The write misses its 250 MB/s here, and reached 249 to 308 on the same VM in a quieter hour. In a profile of a fresh VM's first write
(153 MB/s), `pwrite` into tmpfs, for the spool and the pairs, was 60% of the busy samples, and the cores were idle for a third of the
time: the gateway spools, then hashes, then sends. Overlapping those passes was not tried.
