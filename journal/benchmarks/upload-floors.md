# Where the missed upload targets spend their time, at ae5a767f

[The upload targets](uploads-sites-and-age.md#uploads) were missed, and some had no profile or no floor. No code was changed here.

## Method

`perf record -g -F 999` on the 8 cores of `gimbal-lab peers --systems gimbal --set cluster.layout=lean`, on tmpfs and 16 nodes unless noted. The runs had scheduling priority on an Intel Xeon VM with a load average of 120 to 170.
The tables have the samples of the nodes, the gateway and `gimbal-s3`, kernel included, from the first upload to the last. A sample counts for one row, by the functions on its stack.

The first two columns are means of two runs of 3,000 uploads (seeds 65901 and 65905), and the others are **one run each**. The lab's own CPU times were 14.0 and 13.2; 20.0 and 21.2; 70.1; 17.1; and 20.9.
A *floor* is the measured cost of the work on the bytes, the signatures and the catalog, with all else free. It is calculated, and no build has reached it.

| CPU time | 200 KB by HTTP, ms | By S3, ms | By HTTP on 64 nodes, ms | 100 MB, s/GB | `aws s3 cp`, s per 500 MB |
|---|---|---|---|---|---|
| BLAKE3 | 1.2 | 1.3 | 1.5 | 2.5 | 2.7 |
| AES-GCM | 0.6 | 0.6 | 1.1 | 1.6 | 1.5 |
| Encoding | 0.2 | 0.2 | 0.3 | 2.3 | 1.8 |
| Files and their CRC | 1.1 | 1.2 | 3.1 | 3.6 | 3.4 |
| Copies, in processes and sockets | 1.1 | 1.4 | 2.4 | 2.6 | 2.4 |
| MD5 and SHA-256 | 0.0 | 0.4 | 0.0 | 0.0 | 1.3 |
| Signatures | 1.6 | 2.9 | 9.0 | 0.0 | 0.3 |
| S3's catalog | 0.0 | 0.5 | 0.0 | 0.0 | 0.1 |
| **Floor: the sum so far** | 5.8 | 8.4 | 17.3 | 12.7 | 13.5 |
| The nodes' index | 1.5 | 2.4 | 9.7 | 0.1 | 0.4 |
| RPC, TLS records and CBOR | 1.4 | 2.1 | 9.8 | 0.8 | 1.1 |
| TCP, without the copies | 0.8 | 1.4 | 4.8 | 1.2 | 1.6 |
| Allocation, GC and stack growth | 1.6 | 2.6 | 9.1 | 0.6 | 0.8 |
| Scheduling and polling | 0.8 | 1.2 | 10.6 | 0.8 | 1.4 |
| The rest | 1.5 | 2.3 | 6.9 | 0.4 | 0.7 |
| **Sum** | 13.5 | 20.5 | 68.1 | 16.7 | 19.6 |
| Target | under 6, for twice MinIO's rate | 10.4 to 11.7, MinIO's | 20 | 10 | 12 |

## The extra 7 ms of an S3 PUT

The guess was the S3 server. It takes only 42%. The rest is in the cluster, because S3 stores each object under a *private* reference, and the HTTP column stores public ones.
A public first write has two rounds of calls. A private one has a third, the lookup of `checkNoDenials`. Its rank is not 0, so each node also verifies, indexes and syncs a reservation: 27 fsyncs against 17.5.
By the code, a private upload by HTTP has that cost too; it was not measured.

| Process | Extra ms | Of which |
|---|---|---|
| `gimbal-s3` | 2.95 | Signatures 0.67, for the gateway's certificate; the catalog 0.50; MD5 0.35; allocation 0.33; sockets 0.18; scheduling 0.16; copies and the blob ID 0.12; HTTP, routing and the rest 0.64 |
| Nodes | 2.95 | The reservation and the vote 0.95; the lookup 0.37; the rest of the handlers 0.17; outside them 1.46, with the connections' reads and writes 0.45 and the index's flushes 0.22 |
| Gateway | 1.11 | The connections' reads and writes 0.47; signatures 0.09; allocation 0.22; votes and the rest 0.33 |

The lab's requests have `UNSIGNED-PAYLOAD`. A signed body adds SHA-256: about 0.16 ms, at the rate of the last column.

**The least extra is 2.6 ms with this protocol,** the difference of the two floors. It is 1.3 ms with any protocol that keeps the separate process: MD5, the catalog and the further copies.

| Option; none was built | Saves at most, ms | Obstacle |
|---|---|---|
| A private first write in two rounds, without a reservation | 4.1 | The lookup keeps a private upload from reviving a failed public write. |
| `gimbal-s3` does not verify the certificate | 0.7 | It would trust the gateway that the object is stored. |

With an extra of 1.3 ms, a PUT would take 14.8 ms, which is 0.7 to 0.8 times MinIO's rate. **So no change to the S3 path alone meets the target.** The 7.6 ms above the floor of an HTTP upload would also have to fall by about half.

## The other CPU targets

- **200 KB by HTTP.** The floor of 5.8 ms is the target, so that leaves nothing for 16 nodes' calls and indexes. No row outside the floor exceeds 12% of the sum.
- **64 nodes.** The floor of 17.3 ms leaves 2.7 for the rest, which takes 51. The bytes take 8.3 ms against 4.2, and the rest grows faster than the node count: a node takes 0.80 ms per upload against 0.53.
  That includes the background work of 64 processes at only 98 uploads/s, which was not measured apart.
- **100 MB.** The floor of 12.7 s/GB exceeds the target, so only less work on the bytes helps. AES-GCM, BLAKE3, the sockets (1.7), the nodes' files (1.8) and [one encoding](../design/large-uploads.md#changes) (1.05) take 8.7 s/GB.
  The gateway's spool and its reads add 1.8, the further encodings 1.3, and copies in the processes 2.0. So 10 needs the removal of nearly all three, and the spool is what lets the blob ID and the slivers' hashes precede the slivers.
- **`aws s3 cp`.** It is two uploads of 500 MB, with MD5 and SHA-256. The same five kinds of work and those digests take 10.6 s, and 12.3 with the spools of `gimbal-s3` and the gateway. So 12 needs [one upload per byte](../design/upload-batching.md#multipart).

## fsyncs on a disk

The tracepoints of `fsync` and `fdatasync`, with stacks, for 1,600 uploads of 200 KB by HTTP, 64 at once; seeds 65906 and 65907. All 16 nodes share one disk, with other programs. The target is 10.

| File | Calls per node for a lone upload, by the code | Calls per upload | Uploads that share a call |
|---|---|---|---|
| The index's log | 2 | 7.6, 6.7 | 4.2, 4.8 |
| The counters' copy | 1 | 4.3, 3.6 | 3.7, 4.5 |
| The segment | 1 | 3.6, 3.5 | 4.5, 4.6 |
| All, as the lab counts them | 4 | 15.7, 14.1 | |

Calls are shared by four or five uploads, and 10 needs 6.4. Without the counters' copy, which detects a restored disk, there would be 11.4 and 10.5.
Two rounds need at least two calls per node, which is 7 at these batches. That takes one log for the pairs, the records and the counters.
A wait also meets the target, and [was rejected](../design/upload-batching.md#what-lost): 2 ms before each call removed 30% of them, saved no CPU time, and delays a lone upload four times.
