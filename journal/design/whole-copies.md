# Whole copies

## Problem

A cold 200 KB read on 100 nodes cost 2.7 ms of CPU, twice that of replicated SeaweedFS, and about half was the fan-out to 22 nodes.
Earlier trials with a prototype, as ratios to SeaweedFS at saturation and at 30% load:

| Design | Saturated | 30% |
|---|---|---|
| The first version | 1.60 | 2.42 |
| 22 slivers | 0.85 | 1.75 |
| 8 slivers | 0.74 | 1.16 |
| 4 slivers | 0.68 | 0.83 |
| 2 slivers | 0.56 | 0.64 |
| A whole copy | 0.53 | 0.57 |
| A whole copy with a MAC, an index in memory and a shorter path | 0.43 | 0.44 |
| The same, asking 21 more nodes for their status | 1.12 | 1.50 |

Batching per node saved 6% for 1 ms of delay, and 17 to 23% for 5 ms. A coarser code with two slivers comes close to a copy, but needs a
second encoding with its own repair. Either way a quorum per read cancels the gain, so the liveness check had to be amortised.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Where copies are stored | One file each. Removal is an unlink, nothing needs an index or recovery, and a torn file only fails its hash. | A kind of pair in the store: it would have entered digests, handover, hole punching and the planner's bytes. |
| What a revocation names | The blob and an epoch. Deleting any reference ends the blob's leases for that epoch, which costs only speed. | Reference and generation: a format 1 tombstone has no epoch, while the caller's own tombstone that follows it has. |
| How a poll is incremental | A cursor per node and partition. | A digest that skips equal lists. It saves 21 of 22 transfers at a gateway's start, but whoever may delete can make a sum of blob keys collide. |
| How a lease is renewed | The whole copy is sent again. At 40 million blobs that is 463 a second. | A message that rewrites only the lease: one more method for 40 GB a node and day. |
| How a lease is authenticated | A MAC under a key from the controllers. | The writer's signature: 55 µs a read. |
| Handover | None. The new owner gets a copy after a miss. | Moving them adds a fifth to the bytes of small blobs, and hurries what is optional. |

Lists keyed by the time at which a node received a tombstone would need no epoch in the record. But a new owner receives all of them at once.

## A leak that the fault check found

The first renewal leased the highest record in the votes. An extension that had failed, and that only a liar held, was then leased with its
false expiry. The reference expired, its owner stored it privately at generation 1, which revokes nothing, and the liar could serve it publicly
for 24 epochs. A lease now needs `2f + 1` shards that hold at least its expiry.

## CPU

One run each on one 8-core VM, `gimbal-lab peers`, in ms per read at saturation and at 30% load:

| System | Saturated | 30% |
|---|---|---|
| Without copies | 1.89 | 4.17 |
| With copies, as first built | 1.22 | 3.24 |
| Replicated SeaweedFS | 0.59 | 0.87 |

As first built, many reads still took the slivers: a node's rate came from sliver samples, whose wait for a core was charged to every byte.

### What each step gained

Runs alternated on 8-core AMD EPYC VMs that drift by a quarter within minutes. The method is in [http-server.md](http-server.md).

| Step | Measure | Before | After |
|---|---|---|---|
| The rate of a copy comes from copies (`9a62b28`), with one write per reply | `peers`, ms at saturation and 30%; once | 2.03, 5.01 | 0.94, 1.65 |
| Raw `openat2` and `close` (`f977c68`) | `peers`, saturated | 1.13, 0.88 | 0.77, 0.70 |
| | `peers`, 30% | 1.54, 1.44 | 1.16, 0.96 |
| The copy is read on the handler's goroutine (`436b2dd`) | gateway, s/GB at 2,300 reads/s | 2.97, 3.35, 2.56, 3.25 | 2.72, 2.87, 2.63, 2.50 |
| | the same, saturated | 1.80, 1.82, 1.64, 1.95 | 1.90, 1.84, 1.81, 1.75 |
| Requests are written on the caller's goroutine (`e6948d3`, removed in `404bcfc`) | gateway over nodes, at 2,300 reads/s | 1.10, 1.06, 1.10, 0.98, 0.97 | 0.99, 0.90, 0.97, 1.05, 0.95 |
| | the same, saturated | 0.93, 0.99, 0.87, 0.96, 0.95 | 1.04, 0.95, 1.02, 0.95, 0.92 |
| Profile-guided optimisation (not adopted) | ms, saturated | 0.91, 0.86, 0.99 | 0.84, 0.96, 0.94 |
| | ms at 2,300 reads/s | 1.44, 1.27, 1.42 | 1.23, 1.36, 1.33 |

- An ordinary `open` woke the runtime's monitor thread, and the two were 8% of the profile. The row's gain is larger than that, so part of it is
  drift. Both builds ran without the lab's scrapes, which no peer pays for.
- Writing inline saves a goroutine, but loses the writes that a busy gateway merges. It gained at most 4% of the gateway's time at low load, and
  with slivers it cost 6 to 33% at saturation.
- A first version of the rate rule kept seconds per byte in a value that rounds to 0 below a millionth. Its test found that (`1db9626`).
- The gain of a profile is within the drift, and its build recompiled every dependency, for 7 CPU minutes.

### Batching per node, the other design

Copies off, 22 slivers of 200 KB from 100 nodes. Requests to one node waited for each other, and a node yielded once before it wrote, so that
replies could share a write. CPU ms per read, gateway and nodes, three rounds:

| Design | Saturated | 850 reads/s |
|---|---|---|
| 22 slivers | 1.97, 1.92, 1.59 | 4.19, 4.69, 4.47 |
| Batched for 1 ms | 1.62, 1.60, 1.52 | 4.54, 4.38, 4.22 |
| Batched for 5 ms | 1.56, 1.38, 1.41 | 4.42, 3.78, 3.84 |
| A copy, once, at 2,000 reads/s | | 1.12 |

A batch needs two reads for one node within the delay. A gateway of the fleet sends each node 15 requests a second, so it would gain nothing
there. The design is `6dfe8d3`, removed in `4de7f1e`.

### Result

`gimbal-lab peers --duration 15s --set warmup=2s` at `7b2a6e7`, seeds 7321 to 7323, with a corpus of 300 MB for small reads and 600 MB for the
others. Everything ran on one 8-core VM.

| Work | Gimbal | Peer | Ratio | Target |
|---|---|---|---|---|
| 200 KB, saturated; ms; replicated SeaweedFS | 1.13, 0.74, 1.09 | 2.05, 1.15, 1.67 | 0.55, 0.64, 0.65 | 1, then **0.5** |
| 200 KB, 30% | 1.78, 1.21, 1.72 | 2.85, 1.89, 2.49 | 0.62, 0.64, 0.69 | 1, then **0.5** |
| Cold; s/GB; erasure-coded SeaweedFS | 3.75, 2.79, 3.41 | 6.95, 6.76, 8.93 | 0.54, 0.41, 0.38 | **0.4** |
| Cached, cubic; s/GB; nginx | 0.230, 0.263, 0.271 | 0.226, 0.266, 0.267 | 1.02, 0.99, 1.01 | 1 |
| Cached, BBR | 0.208, 0.206, 0.274 | 0.616, 0.689, 0.699 | 0.34, 0.30, 0.39 | 1 |

The bold targets are missed. With BBR, nginx pays for pacing timers that Gimbal avoids on short paths.

On 32 cores, at `2f77e52`, with seed 7341, `--duration 12s` and 850 MB for the larger blobs; one run each:

| Work | Gimbal | Peer | Ratio |
|---|---|---|---|
| 200 KB, saturated; ms | 0.93 | 1.77 | 0.52 |
| 200 KB, 30%; ms | 1.02 | 1.67 | 0.61 |
| Cold; s/GB | 4.49 | 11.6 | 0.39 |
| Cached, cubic; s/GB | 0.267 | 0.242 | 1.10 |

The last row misses its target, and was not profiled at that size.

Behind the fleet's links of 160 Mbit/s the links count as the limit, so no copy is read and the fleet's cores do not fall. A copy would hold such a
link for 10 ms, against a p99 of 25 ms with slivers. That trade was not measured.

### Counts per read

200 KB on 100 nodes, at 2,300 reads/s with copies and 800 for `40aec3d`. Measured counts include the idle work of all nodes.

| | `40aec3d` | `7b2a6e7` | Least possible |
|---|---|---|---|
| System calls: gateway, nodes | 104, 157 | 15, 14 | 4, 3 |
| Threads put to sleep: gateway, nodes | 17, 25 | 3.2, 3.4 | 2, 1 |
| Allocations in the gateway | 324, of 49 KB | 108, of 11 KB | 26, inside `crypto/tls` |
| Goroutines started, from the code | about 46 | 2 | 0 |
| Index lookups, from the code | 22 in Pebble | 1 in memory, and a path | 1 |
| Signature checks, from the code | 1 | 0, and a MAC | a MAC |
| Copies of the content, from the code: kernel, user | 4, 6 | 4, 5 | 4, 3 |

### What is left

`perf record -a -g` at 2,000 reads/s and 1.12 ms a read. The headroom is an estimate.

| Work | Share, % | Headroom, points | What it would take |
|---|---|---|---|
| AES-GCM, both ends | 14 | 9 | VAES in `crypto/tls`, or kernel TLS |
| Sending and receiving in the kernel | 20 | 2 | |
| Go's schedulers, their wake-ups and stacks | 17 | 8 | An event loop without hand-offs |
| Copies in user space | 6 | 3 | Encrypting from the file's buffer, and into the socket's |
| Opening and reading the file | 6 | 2 | Copies in a segment |
| BLAKE3 | 5 | 0 | |
| The idle work of 100 nodes | 5 | 2 | |
| Framing, fetch, admission and HTTP, from cold caches | 27 | 10 | Dozens of sites, none above 1.5 |

The first, second, fifth and sixth rows are 0.5 ms in these runs, which is the roofline with standard TLS.

In the cold row, AES-GCM is 26%, the kernel's copies 12%, BLAKE3 10% and copies in user space 8%. Only the first and the last have headroom. Blobs of
24 MB took 2.9 s/GB whole and 6.9 in unaligned ranges of 256 KB, once each: such a range fetches and verifies two stripes. Its profile is flat, with
3% for the record's signature and 2% for the proof. Eight concurrent uploads of those blobs took 35 s/GB, of which 39% were the first touch
of tmpfs pages.
