# CPU time of a cold read

## Problem

The target is 3.7 CPU seconds per GB over all processes, half of what SeaweedFS measured on a quiet machine, for cold
reads of 811 KB on average from 16 uncapped nodes, with TLS between processes. **It is missed.**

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

One 2 GB blob, with `curl` from `gimbal up --cache-bytes 0`, reads at 1.53, 1.64 and 1.68 GB/s (target: 1). The
gateway's peak resident memory, the upload included, was 236 MiB.

## Changes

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

## Where the time goes now

Shares of all samples in Gimbal's processes, scaled to 5.9 s/GB:

| Work | Share | s/GB | Avoidable? |
|---|---|---|---|
| `sendto` and `recvfrom` between nodes and gateway, with the virtual links | 14% | 0.83 | no |
| `pread` from memory, and checksums | 9% | 0.53 | no |
| HTTP write to the client | 7% | 0.44 | no |
| AES-GCM, both ends | 10% | 0.58 | only with a vector AES implementation |
| BLAKE3 and the record's signature | 4% | 0.24 | no |
| Decoding | 6% | 0.33 | half, by preferring systematic slivers |
| Copies in user space | 13% | 0.78 | about half |
| Allocation and collection | 6% | 0.33 | mostly |
| Framing, handlers, index, selection, scheduler, the rest | 31% | 1.84 | in part |

The first five rows are 2.6 s/GB before any of Gimbal's own logic. A sliver is copied five times in a node (without its
checksums, into the call's queue, into the write batch, into a TLS record, into the socket's batch) and twice in the
gateway before decoding. Passing the disk buffer's ownership to the transport and encrypting straight from it would
remove three of those copies, 0.35 s/GB. With every entry of the last column, about 4.3 s/GB is plausible on this
machine under this load.
