# Multipart and large uploads

## Problem

In `lean`, `aws s3 cp` of 500 MB took 25 CPU s against a target of 12, and a large blob 15 s/GB against 10. A multipart upload is two
uploads, since [parts must be durable and the object has one ID](upload-batching.md#multipart). Between them it downloaded every part, and `gimbal-s3` hashed each byte four times with BLAKE3.

## Changes

CPU s from `perf` over all processes, on 16 nodes and tmpfs, one run each. The steps were not built apart, so each gain is that of its functions or its process.

| Change | Gain |
|---|---|
| `gimbal-s3` keeps a part's spool file, and completes from those files. It hashes a body as it arrives, and the object once. | Per 500 MB: its own time from 4.5 to 3.2, and the nodes' from 9.6 to 7.8 |
| A gateway keeps a declared body of up to 16 MiB in memory, within 64 MiB | With the next row and no download, the gateway's time per 500 MB from 11.1 to 7.6. Its peak memory under 64 uploads of 0.3 to 11 MB rose from about 370 to 460 MB. |
| The first pass encodes and hashes 16 KiB of each sliver at a time, and the spool uses the store's CRC-32C | 3.06 to 2.42 s/GB. The pass takes 5 MiB of the budget instead of 22. |
| The second pass reads and encodes one stripe at a time | 1.30 to 1.05 s/GB per encoding |

The part cache is never needed: a completion downloads what its instance lacks. A cached file is checked against the CRC-32C of the bytes as received,
in the pass that computes the object's ID. A HEAD for each cached part finds those that were blocked or deleted since (bug 6100); the figures below precede it.

## Results

`gimbal-lab peers` on 8 cores, seeds 6041 to 6043, with baaf5187 and 56871b9c alternating. **The machine's load was 130 to 240**, so rates varied up to fourfold and are omitted. The second table ran
both builds at the same time on 12 cores, with `gimbal put` and `aws s3 cp`.

| CPU time | Before | After | MinIO | Target |
|---|---|---|---|---|
| Multipart, s per 500 MB | 24.0, 27.9, 28.7 | 21.9, 19.7, 21.2 | 8.2, 8.4, 9.3 | 12: missed |
| Its peak, bytes per byte | 6.0 | 5.7 to 5.9 | 2.1 | 6.5 |
| 100 MB by HTTP, s/GB | 19.6, 18.6, 20.5 | 14.4, 18.9, 17.8 | 8.8, 9.7, 10.2 | 10: missed |
| 200 KB by HTTP, ms | 13.3, 13.6, 14.5 | 13.4, 15.3, 13.8 | 11.0, 11.7, 12.5 | unchanged |
| 200 KB by S3, ms | 21.8, 18.7, 20.7 | 23.3, 20.7, 20.9 | | unchanged |

| At the same time | Before | After |
|---|---|---|
| Multipart, s per 500 MB | 29.0, 26.4, 27.3 | 24.9, 21.2, 22.5 |
| 100 MB, s/GB | 19.9, 19.0, 19.9 | 19.4, 17.6, 19.5 |

In a calmer minute, one run gave 25.2 against 18.7 s, and 15.4 against 13.9 s/GB.

## What remains

| s/GB of that calmer run | Gateway | Nodes |
|---|---|---|
| TLS and sockets for 3 bytes per byte, with their copies | 2.0 | 1.6 |
| Page cache: the spool and its reads; the segments | 1.6 | 1.4 |
| BLAKE3 of 5.45 and 3 bytes per byte | 1.3 | 0.8 |
| Encoding, with its copies | 1.9 | |
| The rest | 1.1 | 2.2 |

So 10 s/GB needs a cheaper [record layer](record-layer.md), and multipart's 12 s needs uploads of about 10 s/GB: MD5 and the request's SHA-256 alone take 1.15 s.

| Option | Judgement |
|---|---|
| Encode only the slivers that a lagging node needs | Not built, and the next step. On busy cores nodes drift apart, and each group is encoded 2.4 to 2.9 times for sending, for all shards: 3.0 s/GB. |
| Send slivers before their hashes | Not built. It saves one encoding of the primaries, about 1 s/GB, and changes the protocol. |
| Store a part as secondary slivers only, at 1.5 bytes per byte | Not built. It tolerates `f` losses only if all shards acknowledge, and needs its own handover and repair. |
| Reuse the parts' sliver hashes for the object | Not built. It saves 1.2 s per 500 MB, only for parts that are whole groups. |
| Pool the buffers of partial groups | No gain with mixed sizes (23.2 against 24.2 s), and 110 MB more memory. Uploads of 4 MB alone gained 17%. Not committed. |

The profile of a 200 KB upload is flat: sockets and TLS 16%, signatures 11%, hashing short slivers 8%, the segments' writes 5%, index sync 4% and growing stacks 3%.

## Bulk commands

One run on a loaded machine: publishing 300 blobs took 0.9 s, and deleting 1,000 public S3 keys 3.7 s. A deletion takes 25 ms of CPU time, about a third of it in lookups. Its second
request repeats those of the first. Skipping them would change the protocol of [abandoned writes](../../docs/http-api.md#abandoned-writes), and was not built.
