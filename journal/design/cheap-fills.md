# The CPU time of a fill

## Problem

Fills serve most reads of `gateways`, and an edge's misses are fills too. One added 1.2 to 1.3 ms of CPU time to a read of 200 KB, and the target is 0.4 ms.

The measure is `cpu_ms_per_read` of `gimbal-lab bench edge-fills --edge`, less that of `edge-hits`: 2,000 reads/s on 8 hardware threads of an AMD EPYC VM, so mostly idle threads.
It has no shaped links, which is why it starts lower.

## Changes

| Change | What it saves per fill |
|---|---|
| The gateway queues a reference to the stripe (`Call.SendOwned`), and the handler writes it together with the end of the call | A writer goroutine, the handler's second wake-up, and 0.6 socket writes |
| The read's goroutine runs the fetch, until the first timeout or a record of several stripes (`fetch.Continuation`) | A goroutine, the growth of its stack, and two wake-ups |
| The request is written without blocking, on that goroutine (`Endpoint.StartInline`) | A writer goroutine |
| The record and the decision of a small blob wake nobody before its stripe does | One wake-up |
| A large payload is received into a buffer of its own, which the cache takes | One copy into cold memory |
| An edge's event queue holds pointers | 24 KB of garbage |
| A gateway holds the status and the record of an edge's miss for 10 ms instead of 1 | Up to two writes, on a miss of the gateway only |

They were timed only together, without the last. Both builds ran at the same time on a quiet 32-core VM, twice. The counts are from `perf stat` on a shared machine.

| Per read | Before | After | A hit |
|---|---|---|---|
| CPU time, ms | 1.14, 1.29 | 0.99, 1.10 | 0.24, 0.29 |
| **Added by the fill** | **0.90, 1.00** | **0.75, 0.81** | |
| Context switches: edge; gateway | 5.6; 3.8 | 4.2; 1.9 | 1.8; 0 |
| System calls: edge; gateway | 22; 11 | 20; 7 | 13; 0 |

## The target is missed

`perf record -g` of both ends, scaled to the 0.78 ms:

| Work | ms | What would remove it |
|---|---|---|
| AES-GCM, both ends | 0.11 | A vector cipher in `crypto/tls` ([two thirds](record-layer.md)) |
| Socket calls, with the kernel's copies and the peer's wake-up | 0.15 | |
| Copies in user space, mostly the one of cold memory at each end | 0.06 | |
| BLAKE3 | 0.05 | |
| The record's signature | 0.06 | |
| The Go scheduler: idle threads that wake, spin and sleep | 0.11 | Busy threads |
| Framing, CBOR, admission, cache and allocation, in dozens of sites | 0.24 | About half, with fixed encodings and pooled state |

The first five rows are 0.43 ms. So on this processor the target is below the cost of moving, encrypting and verifying the bytes, and about 0.15 ms of headroom remains.

## Rejected

| Option | Reason |
|---|---|
| Precomputed tables for the writer's key, built with the library's caching verifier | 34 to 29 µs in a benchmark, which is under 1%, for a process-wide cache and its mutex. |
| Trusting a gateway's record without its signature | A gateway whose writer key is retired could then forge one. `TestWrongFillIsNeverServed` requires the check. |
| A cache of verified signatures | A valid result already skips the check. Beyond that, it would mostly flatter this benchmark's 1,000 blobs. |
| Sending public stripes unencrypted | It would save about 0.14 ms, but an edge's link may cross the Internet. |
| Hashing on the connection's reader | It would limit one gateway's replies to one core. |

## A distant gateway

`edge-distant` had a median miss of 104 to 123 ms at a round trip of 80. `ss -i` showed the one connection limited by its send buffer for 30% of the time: 4 MiB per round trip is 50 MB/s.
A distant gateway now gets up to eight, each used only while the earlier ones have two open reads. One run each on a shared machine, with `--duration 12s` and a corpus of 600 MB:

| | Median miss, ms | p99 of all reads, ms | Time limited by the send buffer |
|---|---|---|---|
| One connection | 106 | 361 | 30% |
| Up to eight | 92 | 178 | 3% |

`SO_SNDBUF` was not tried, since `net.core.wmem_max` limits it too. Streams still share one connection.
