# The cost of an upload

## Problem

A 200 KB upload on 16 nodes took 147 fsyncs and 18 to 22 ms of CPU time, where MinIO takes 16 and 10 ms. The profile was flat: no
function had more than 6%. Three bug fixes had added to it: a rename and two fsyncs for each acknowledgement (ac8c101), a `stat` of every
log after each flush (90a0916), and nodes that refused a late transfer whose record had overtaken it (ecf263b).

## Roofline

Shares are from `perf` over all processes. They vary less than times on a shared machine.

| Work that no batching removes, at 200 KB on 16 nodes | ms |
|---|---|
| Write 1.4 MB to the page cache, with the metadata of each pair and the whole copy | 1.2 |
| Hash the content, and the slivers on both sides; a sliver is too short for the vector kernel's full rate | 1.3 |
| Encrypt and decrypt 1.2 MB | 0.7 |
| Copy it in the kernel and in both processes | 1.5 |
| Encode | 0.25 |
| Sum | 5 |

Twice MinIO's rate on 8 cores leaves about 5 ms, the client's included. So that target is the roofline itself, before one call or signature.
MinIO stores 2.3 bytes per byte here and Gimbal 6.9, and MinIO neither encrypts nor signs.

## Steps

`gimbal up --standby 0 --cache-bytes 0` on tmpfs and 8 cores of a shared machine, with 64 concurrent uploads of 200 KB. One or two runs each; times vary by 20%.

| Step | Gain by itself |
|---|---|
| A node commits an upload's pairs together, in one segment; overwrites the counters' copy in place; caches recent entries; checks only the logs that it has written. A gateway keeps one stripe in memory, and keeps the encoding of one group. | 22.6 to 16.0 ms, 147 to 48 fsyncs. These were measured together. The parts were 5.9, 3.8, 3.8 and 3.8% of the profile before, and 3.0, 1.6, 1.8 and 1.5% of the smaller one after. |
| Acknowledgements use `curve25519-voi`, with the standard library's acceptance rule | Signing 20 to 13 µs, verifying 54 to 32 µs |
| **Yield once before each shared fsync** | 48 to 10 fsyncs |
| Replies wait up to 1 ms for the connection's other writes | 58 to 36 `sendmsg` calls, and 5 to 10% of the CPU time; 282 to 165 on 64 nodes |
| The records of concurrent commits are verified as one batch, after the same yield | 4.4 to 2.4% of the profile |
| A write's event loop yields before it drains its events; `ShardSet` is a struct; owners are a slice | On 64 nodes, 10.3 to 8.1% without the slice, which came earlier |
| A transfer that is refused after its record was signed is sent again without `UnlessAbandoned` | 5 to 13 failed transfers in 3,000 uploads, to 0 |

**The yield is the batching.** The store already shared its fsyncs, but only among callers that arrived during one. On a fast disk
the first handler of a burst had finished its fsync before the second had verified its pair. `runtime.Gosched` lets every handler that can run
reach the same point, needs no timer or count, works across gateways, and returns at once for a lone upload.

## What lost

| Option | Result |
|---|---|
| The gateway holds a node's calls until the previous ones are answered, as Nagle's algorithm does | 48.4 fsyncs against 48.5. With the yield, 9 against 10, and CPU time within the noise. Nodes answer too fast for calls to accumulate. |
| The gateway sends to a node at most every 60 ms | On 64 nodes 35 fsyncs against 70, and 36 ms against 47. It adds up to 120 ms to any upload that follows another, and among 1,000 nodes concurrent uploads rarely share one. |
| Sleep 2 ms before each fsync | 7 fsyncs against 10, no less CPU time, and a lone upload waits four times. |
| One signature over a Merkle root of acknowledgements | Not built. The released Go client verifies every certificate, so its uploads would fail whenever they were batched. It could save the 4% of the profile that acknowledgements take. |
| Batch verification of acknowledgements | Not built. It is cofactored, so a faulty node could put a signature into a certificate that released clients reject. |

The first three were prototypes behind environment variables, and were not committed.

## Bulk commands

| Command, on 16 nodes | Before | After | Change |
|---|---|---|---|
| `gimbal publish` of 300 blobs | 4.3 s | 1.2 s | It ran one ID at a time, and now runs 32. |
| S3 `DeleteObjects` of 1,000 public keys | 3.8 and 5.0 s, with the yield | 2.2 s | The index caches rows: reading them was 9.7% of the profile. SQLite changes share a transaction, with a savepoint each. Not measured apart. |

A deletion still takes 16 ms of CPU time, more than an upload, because the client's reservation makes it two requests with up to six rounds of calls.

## Large blobs

Nodes need the hashes of all slivers before the first, so a blob of several groups is encoded once for the hashes and once for sending.

| Share of a 100 MB upload in `full` | % |
|---|---|
| Page cache writes on the nodes | 14 |
| Hashing | 14 |
| AES-GCM | 12 |
| Copies in the processes; in sockets | 11; 9 |
| Encoding for sending, with its read of the spool | 10, at 1.7 encodings per group |
| Encoding for the hashes | 7 |
| The spool | 5 |

One encoding per group is 6%, and less in `lean`, which skips the secondaries. Removing it needs nodes that accept slivers
before their hashes, so it was not built.

The extra 0.7 come from nodes that drift more than a window apart. The commit "Wait briefly for the nodes at the end of their window" let a write wait for them, for up to a quarter
of its time. A blob of 239 groups then took 244 to 298 encodings instead of 532 to 631. But the total CPU time stayed within the noise, and the rate was lower
in seven of nine pairs of runs on a shared machine. The next commit removes it.

## Multipart

An acknowledged part must survive the loss of `f` shards, so it is stored like a blob. The object's ID is known only after the last part, and
picks other nodes. So each byte is uploaded twice, and the parts cannot be freed before the object's certificate: the peak is twice the
layout's expansion. Their references are due for deletion in the completion's transaction.

| Option | Judgement |
|---|---|
| Store the object as a manifest of its parts | Half the cost, but the object has no single ID. |
| Keep the parts only in `gimbal-s3`'s spool | Half the cost, but one disk holds acknowledged data. |
| Cache the parts there too | Saves only their read, and needs a quota, an expiry and requests that stay on one instance. [Built later](large-uploads.md). |
| **Verify a part's read by its ID instead of its MD5** | MD5 was 5% of the profile, half of it here. A part that is a range of a blob still uses it. |

## Results

`gimbal-lab peers` at a scale of 0.3 to 0.5, on 8 cores of a machine whose load was 35 to 110, **one run each**, and three alternating ones in the first group. Times are up to twice those of a calmer hour, so
only rows of one group compare. Runs on a quiet machine are still to be done.

| Work | System | Rate | p50; p99, ms | CPU | fsyncs |
|---|---|---|---|---|---|
| 200 KB, 64 at once, tmpfs | 2c4fb63c, HTTP | 252, 142, 88/s | 245, 361, 436; 403, 1,424, 3,158 | 29.1, 34.5, 42.8 ms | 146 to 151 |
| | HTTP | 488, 299, 463/s | 126, 193, 128; 290, 636, 337 | 14.9, 16.8, 15.3 ms | 13 to 14 |
| | S3 | 339, 111, 172/s | 176, 559, 305; 368, 1,026, 1,179 | 20.9, 26.8, 26.8 ms | 25 to 27 |
| | MinIO | 491, 115, 316/s | 123, 419, 182; 290, 2,487, 449 | 13.4, 18.3, 16.4 ms | 16 |
| The same on one shared disk | 2c4fb63c | 126/s | 486; 892 | 48.7 ms | 55.2 |
| | HTTP | 315/s | 189; 467 | 21.9 ms | 10.9 |
| 200 KB alone, on that disk | 2c4fb63c | 35/s | 27.1; 91 | 129 ms | 157 |
| | HTTP | 61/s | 14.8; 55 | 68 ms | 64.4 |
| 100 MB, `lean` | HTTP; S3 | 386; 191 MB/s | | 16.3; 24.2 s/GB | |
| | MinIO | 363 MB/s | | 10.3 s/GB | |
| `aws s3 cp` of 250 MB, `lean` | S3, with a peak of 6.01 bytes per byte | 46 MB/s | | 65.6 s/GB | |
| | MinIO | 38 MB/s | | 22.4 s/GB | |

Small uploads by HTTP take about MinIO's CPU time, so they reach about half the target, and those by S3 take 1.5 to 1.6 times as much. Only the multipart peak meets its target.
On 64 nodes an upload takes about 46 ms against a target of 20. Each node's process then wakes twice for little work, and batches average three
uploads. The 64 signatures and 107 verifications are 13% of that, and the rest of the profile is flat.

## Tests

`TestPowerLossDuringBatchedWritesLosesNothingAcknowledged` cuts every node's power at 12 points among concurrent uploads and deletions. All 12 fail
without the segment's fsync, and without the index's. The simulation's identity directory had relied on renaming to stop a dead process, and now also refuses its overwrites.
