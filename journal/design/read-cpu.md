# CPU time of a cold read

## Problem

The target is half of SeaweedFS's CPU seconds per GB over all processes, for cold reads of 811 KB on average from 16
uncapped nodes, with TLS between processes. [first-benchmarks.md](../benchmarks/first-benchmarks.md) has the result.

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

The second round's builds had [their own TLS records](record-layer.md#decision). Without those, cold reads took 56 to 67% of SeaweedFS's CPU time.

## Third round: the kernel's share

Consecutive runs of one build on one VM took 4.7 and 6.5 s/GB, and two builds that ran at the same time also differed by 10% for no reason. So a
patched generator kept two or three clusters running and loaded them in turn, 500 ms each, for 10 s. Each column position below is one such run.

| Change | Measure | Before | After |
|---|---|---|---|
| Reno set after the handshake (not committed) | cold, s/GB | 5.59, 5.88 | 5.18, 5.41 |
| **Reno set before the handshake** (`4df40b1`) | cold, s/GB | 4.57, 6.34, 5.18 | 3.84, 5.07, 4.53 |
| | cached, s/GB; consecutive runs | 0.62, 0.61, 0.60 | 0.51, 0.48, 0.57 |
| One size class per power of two for a write's buffers (`bc58479`) | cold, s/GB | 3.64, 3.27, 3.73, 3.85 | 3.49, 3.20, 3.80, 3.49 |
| `TCP_CORK` around a buffered body | cached, reads/s | 5,012, 5,493, 5,134, 5,220 | 5,149, 5,646, 5,395, 5,528 |
| | cached, s/GB | 0.457, 0.433, 0.463, 0.448 | 0.435, 0.414, 0.473, 0.483 |
| Garbage limited to 16 times the scanned memory | cached, s/GB; consecutive runs | 0.51, 0.66, 0.64 | 0.62, 0.61, 0.60 |
| | page faults and collections, share of one profile | 5.3% | 0.6% |

- In the last two corked runs the nodes sent 6 and 11 times as much as in the uncorked ones, probably repairs, whose CPU time counts.
- A gateway with 1.3 GB of cache allowed 500 MB of garbage, and spent the benchmark touching those pages for the first time. Only the profile resolves that gain.
- Wrong guess: that a limit on concurrent fetches is worth a tenth. With 256, 64, 32 and 16 connections, all samples over those of AES-GCM
  were 7.0, 7.4, 6.6 and 7.0. What the processor's cache saves, the extra wake-ups cost.

### Pacing timers

The VMs' default congestion control is BBR. Without the `fq` queueing discipline it sets a high-resolution timer for each 64 KiB packet. In a profile that
appears only as `_raw_spin_unlock_irqrestore` below `tcp_write_xmit`, since the timer is programmed with interrupts off. The second round had compared cubic only on capped links, where a write is one packet.

Changing an open socket to Reno gained half as much, and `tcp_pace_kick` stayed in the profile: the kernel keeps pacing it. So where BBR is the default, sockets
start with Reno and change to BBR if the handshake took over 0.2 ms. Internet clients therefore keep BBR, and pay for it.
Latency on capped links [did not suffer](read-policy.md#bursts-that-look-like-fast-links).

The peers keep the host's default, and the same timers are a third of nginx's samples. **So the cached target is within reach only on a host with BBR.** With
`net.ipv4.tcp_congestion_control=cubic`, at `bc58479`, seeds 1 and 2:

| CPU s/GB | Gimbal | Peer | Ratio |
|---|---|---|---|
| Cold, against SeaweedFS | 3.97, 4.33 | 7.99, 7.49 | 50, 58% |
| Cached, against nginx | 0.476, 0.457 | 0.261, 0.255 | 182, 179% |

## Fourth round: threads and timers

At `e9b053d`, with 44 nodes at 55% of 50 Mbit/s, tracepoints counted these events per request of about two slivers:

| | Node | Gateway | Least possible |
|---|---|---|---|
| Socket writes | 2.4 | 1.2 | 1 each |
| Socket reads; those that found nothing | 1.0; 1.0 | 2.0; 2.0 | 1; 0 |
| `epoll_pwait` | 4.2 | 1.4 | 1; under 1 |
| Backlog queries | 7.9 | 0 | 0 |
| File reads | 1.7 | | 1 |
| `futex` | 0.1 | 1.7 | 0 |
| Context switches | 3.1 | 1.7 | 1; under 1 |
| Timer and interrupt register writes, which trap to the hypervisor | 2.1 | 1.4 | |

**Wrong guess:** that the number of system calls matters. The backlog queries were 40% of a node's calls and 5% of its time. The cost is in wake-ups, after each of
which all code and data are cold. Half of the samples are in the kernel, and no function of Gimbal's has 1%.

*Paired* runs are two labs of 36 nodes at half load, at the same time on one 8-core VM, for 8 s; equal builds gave 0.99 and 0.96 for the gateway, and 1.00 and 0.89
for the nodes. *Launches* are [those on 150 nodes](../benchmarks/busy-cores.md#deferring-for-the-cores), seven per variant. Values are CPU time over that without the change.

| Change | Method | Result | Decision |
|---|---|---|---|
| A gateway with 2 threads instead of 8 | paired | gateway 0.68, 0.66; p99 36 and 60% higher | No, but it located the cost: the runtime wakes a thread for nearly every readable connection. |
| **Readers as coroutines of one epoll loop** (`6688e9f`) | paired | gateway 0.89, 0.86, 0.85 | Kept |
| | paired, 200 KB at 25% load | gateway 0.79 to 0.92 in five runs; p99 from 15% lower to 14% higher | |
| | the same at 30%, on a host that withheld CPU time | gateway 0.90, 0.91, 0.90; p99 34, 17, 15 ms against 25, 11, 17 | A stalled worker holds up every connection. |
| A timer of 1 ms that replaces a stalled worker | paired, 200 KB | gateway 0.98 to 1.07; p99 1 to 10% lower in four runs, and halved in one | No. It may suit oversubscribed hosts. |
| One goroutine that writes the requests of all connections | paired, on top of the loop | gateway 1.05, 0.95, 0.98 | No |
| Reads write up to a kernel backlog of 20 ms, with `MSG_EOR` | paired | nodes 0.80, 0.77 | No. At 64 KiB an earlier read already waited 13 ms, and handover missed its floor, in the tests. |
| Only replies that fit a backlog of 80 KiB do so | launches | nodes 0.87; without `MSG_EOR` 0.98, and gateways 1.15 | No: little more than the next row, for three times the queue |
| **Reads stop at a backlog of two slivers and resume at one**, with `MSG_EOR` (`0759923`) | launches | nodes 0.91; without `MSG_EOR` 0.94, and gateways 1.03 | Kept |
| A request cost of 4 ms instead of 2 | launches | nodes 0.94, or 0.89 on top of the 80 KiB; p90 between launches 12 to 17% higher | No |
| Reusing handler and writer goroutines, last in first out | paired | nodes 0.99, 0.98, 0.96, 0.89; with the shared writer 1.00, 1.10, 1.07 | No, for the second time |
| The program's code in huge pages (`MADV_COLLAPSE`) | paired | nodes 0.96, 1.06; with the heap too 0.95, 0.99 | No |
| Checking a peer's revocation once per TLS record | profile | at most 1.5% of a node | No: a test requires that buffered bytes are refused too. |

Only the two bold rows were committed. `MSG_EOR` matters because the kernel otherwise merges queued writes, and `tbf` splits a packet above its burst (25 KB here) into single
segments. That probably also explains the loss with writes of 26 KiB in the second round.

Serving a cached read on the connection's reader was not built. The goroutine, its stack and its context are about 6% of a node's profile, and the reuse above,
which removes most of that, did not show. The read that finds nothing runs from warm caches. So a node saves only a tenth of its 300 µs per request, against a roofline
near 100. What remains is one wake-up per request and about 47 requests per fetch.

## Every CPU row after the fourth round

At `7556ee1`, on one 8-core VM, over all of Gimbal's processes. The first four rows are `gimbal-lab peers --duration 15s --set warmup=2s` for seeds 2201 to 2203, with a corpus of 200 MB for small reads and 500 MB otherwise.
The others ran twice on `gimbal up --standby 0`, with a small generator that does not check the bytes. Bold values miss a target.

| Row | Gimbal | Over the peer's | Target |
|---|---|---|---|
| 200 KB, saturated; ms | 0.95, 0.95, 0.91 | **0.61, 0.63, 0.65** | 1, then 0.5 |
| 200 KB, 30% load; ms | 1.56, 1.43, 1.33 | **0.66, 0.63, 0.72** | 1, then 0.5 |
| Cold; s/GB | 3.58, 3.46, 2.73 | **0.41, 0.41**, 0.35 | 0.4 |
| Cached, with cubic; s/GB | 0.293, 0.281, 0.238 | **1.14, 1.07**, 0.98 | 1 |
| Unaligned cold ranges of 256 KB; s/GB | 7.2, 6.6; their blobs of 24 MB whole 3.6, 4.0 | | |
| HTTPS, cached blobs of 800 KB; s/GB | 0.78, 0.70 | [nginx](http-server.md#https-and-http2) took 1.1 on another VM | |
| HTTP/2, the same | 1.58, 1.46 | nginx took 1.4 there | |
| Eight concurrent uploads of 24 MB; s/GB | 23 for the first 0.4 GB, then 42, 43 | | |
| An idle node of 130, without blobs; once | 0.45% of a core; 56 MiB, at most **68** | | 0.5%; 64 MiB |

The shares below are percent of the samples of `perf record -a -g`. The headroom is an estimate: half of the copies and of the scheduler, and a third of allocation and the rest, which is dozens of small sites.
A vector AES-GCM in `crypto/tls` would [save two thirds](record-layer.md) of its column.

| Row | Sockets | Files | AES-GCM | Hashes, coding, signatures | Copies | Scheduler | Allocation, page faults | Rest | Headroom: here; in `crypto/tls` |
|---|---|---|---|---|---|---|---|---|---|
| 200 KB, saturated | 24 | 7 | 14 | 7 | 7 | 8 | 9 | 24 | 18; 9 |
| 200 KB, 30% load | 23 | 6 | 15 | 6 | 7 | 14 | 5 | 23 | 20; 10 |
| Cold | 26 | 8 | 24 | 10 | 10 | 6 | 2 | 13 | 13; 16 |
| Cached | 71 | | | | | 7 | 3 | 18 | 10; 0 |
| Ranges | 18 | 6 | 18 | 14 | 7 | 7 | 5 | 24 | 17; 12 |
| HTTPS | 30 | | 42 | | 15 | 2 | 1 | 9 | 12; 28 |
| HTTP/2 | 24 | | 18 | | 9 | 11 | 3 | 35, in `net/http`'s HTTP/2 server | 23; 12 |
| Uploads | 6 | 53 | 7 | 12 | 5 | 5 | 6 | 5 | 9; 5 |
| Idle node | 15 | | 1 | 2 | 1 | 22 | 23 | 36, of which 14 in index sync and heartbeats | 31; 0 |

So the small reads would reach 0.5 only with a faster cipher too. The cold row needs little of its headroom, and the cached row all of it. A range costs twice a whole blob's bytes because it fetches two stripes.
An upload's file share is the write to tmpfs.

## Where the time went after the third round

`perf record -a -g` for 4 s of `gimbal-lab peers` at `bc58479`, on an 8-core VM. Shares are of all samples in Gimbal's processes. The headroom is an estimate.

Cold reads, at 4.6 s/GB on a busy host:

| Work | Share, % | Headroom, points | What it would take |
|---|---|---|---|
| AES-GCM, both ends | 17.4 | 10 | VAES in Go's `crypto/tls`, or kernel TLS |
| Framing, selection and bookkeeping, of which 6.1 on nodes | 15.4 | 4 | One reply part per run of slivers: 28 parts a read instead of 70 |
| `sendto` and `recvfrom` between nodes and gateway, with the virtual links | 13.0 | 0 | |
| Copies in user space, of which 4.0 on nodes | 9.3 | 4 | Encrypting within the write batch, and receiving into the stripe's buffer |
| `preadv2` from memory, and checksums | 8.8 | 1 | A vector CRC |
| Decoding, mostly waiting for memory | 8.2 | 3 | Decoding in place |
| HTTP write to the client | 7.2 | 0 | |
| Allocation, collection and scheduling | 7.2 | 2 | A dozen sites of at most 0.5 each |
| BLAKE3 | 5.0 | 0 | |
| The record's signature and the index lookups | 4.4 | 1 | Precomputed tables for the writer's key |
| `net/http` and the handler | 4.0 | 0 | |

So about 15% could go within this project, in steps of at most 4%, and 10% more with a faster cipher library. Gimbal's remaining work is mostly memory traffic and
encryption, and the host's load changes it by a third between minutes. The ratio to SeaweedFS was 45, 53 and 57% at `00c4fd0`, so **the target is missed in two runs of three**.
Cached reads took 85, 114 and 89% of nginx's time in those runs, each on a VM of its own. At `43a42b5`, with three runs sharing a slower machine, both targets were missed in every run.
The two commits were not run alternately.

Cached reads, at 0.45 s/GB:

| Work | Share, % | Headroom, points |
|---|---|---|
| `write`: TCP, and delivery to the local client | 31.6 | 1, with `writev` |
| `write`: copying the bytes | 29.8 | With the next row, about 20: `sendfile` avoids both, but must look up each page |
| `write`: clearing the kernel's pages | 9.7 | |
| `net/http` and the handler | 20.1 | About 10, with an HTTP server of our own |
| Allocation, collection and scheduling | 7.3 | Most of it, likewise |
| Idle nodes | 1.2 | |

All of these together would still leave Gimbal slightly above an unpaced nginx, and none was built. `sendfile` needs a cache in files, since the kernel would still refer to a recycled buffer.

On capped links with 55 nodes, a node's profile was flat in the second round: the scheduler and `epoll` 15%, paced writes 13%, the disk read 8%, the
index lookup 7%. Each step runs from cold caches, so the index lookup takes several times its 5 us in a loop. What is left is
the number of requests, which the [read policy](read-policy.md) trades for latency.

## One 2 GB blob

`curl -T` and `curl` against a fresh `gimbal up --cache-bytes 0` on tmpfs, with all 20 processes on one 8-core VM, alternately:

| Build | Write, MB/s | Second read, MB/s | Gateway's peak above idle, MiB |
|---|---|---|---|
| `5ecc841` | 133, 171, 146 | 970, 925, 880 | 207, 204, 208 |
| `e53026d` | 187, 172, 193 | 1,569, 1,128, 1,184 | 223, 218, 206 |

Later changes, by the same method. Each row is its own series.

| Change | Write before, MB/s | After |
|---|---|---|
| The spool's writes wait at a mutex instead of spinning on the inode lock (`2d2859e`) | 192, 198 | 125, 201 |
| Full groups are hashed while the body arrives (`d0b6002`), together with Reno | 197, 181, 162 | 175, 205, 227 |

The spinning was 25% of the busy samples in a fresh VM's first write, which took 83 MB/s. Removing it frees cores but did not shorten the write.

**The write mostly misses its 250 MB/s on 8 cores:** 203, 261 and 217 at `00c4fd0`. At 212 MB/s (`bc58479`), the spool and the hashes take 3 s, and sending takes 6.5 s with all cores over 90% busy.

| Work | Share of Gimbal's samples |
|---|---|
| Nodes' `pwrite` of 9 GB into tmpfs | 40%, of which 29 points clear new pages |
| BLAKE3, in the gateway and again on the nodes | 11% |
| AES-GCM | 9% |
| `sendto` and `recvmsg` | 7% |
| Encoding, twice | 5% |

Clearing runs at about 0.5 GB/s a core, probably because the host must first back each page. Without that share, sending would take about 4.5 s and the write
would reach about 270 MB/s; a build of the second round reached 249 to 308 in a quieter hour.

A 256 KiB range across two stripes fetches, decodes and hashes both, so it takes about a fifth longer than a blob of that size. Only smaller verified units would avoid that.
