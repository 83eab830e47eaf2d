# Uploads, sites, the edge and an aged index at 310cdd06

The machine was an Intel Xeon VM with 32 cores and a load average of 170 to 340. Unless noted, each run had scheduling priority on its 8 cores, and no steal time.
Other programs still shared the memory, the kernel and the disk.

## Uploads

`gimbal-lab peers --systems gimbal,minio --set cluster.layout=lean`, on 16 nodes and tmpfs. No upload failed.

| 200 KB, 64 at once; seeds 29706 to 29708 | Per second | CPU ms | fsyncs | Target |
|---|---|---|---|---|
| HTTP | 570, 468, 510 | 12.6, 14.2, 13.9 | 16.8 to 17.5 | Twice MinIO's: **missed**, at 0.75 to 0.94 times |
| `gimbal put`, first seed | 526 | 12.3 | 17.8 | |
| S3 | 400, 295, 342 | 18.3, 21.1, 20.8 | 25.7 to 27.3 | MinIO's: **missed**, at 0.48 to 0.66 times |
| MinIO | 609, 620, 682 | 11.7, 11.3, 10.4 | 16 | |

Rate times CPU time is 6.2 to 7.3 of the 8 cores, beside the generator. So CPU time limits the rate, and twice MinIO's allows under 6 ms, where [the roofline](../design/upload-batching.md#roofline) is 5.

| Work | Gimbal | MinIO | Target |
|---|---|---|---|
| 200 KB on a disk, fsyncs; one run | 13.5 | | 10: **missed** |
| 200 KB alone on a disk, median ms; one run | 11 | | 12: met |
| 200 KB on 64 nodes, CPU ms; one run of 1,200 uploads | 61, with 155 fsyncs | | 20: **missed** |
| 100 MB, CPU s/GB; two runs | HTTP 16.9, 14.7; S3 17.1, 19.0; `put` 15.4 | 9.4, 8.5 | 10: **missed** |
| `aws s3 cp` of 250 and of 500 MB, CPU s per 500 MB | 20.0, 21.0 | 8.3, 9.6 | 12: **missed** |
| Its peak, bytes per byte | 6.0 | 2.0 | 6.5: met |

An upload on 16 nodes has 64 fsyncs when it is alone, so 13.5 means batches of about five, and 10 needs more than six. On 64 nodes, 155 of 256 means batches of under two.
[large-uploads.md](../design/large-uploads.md#what-remains) has the profile of the last rows, and [upload-floors.md](upload-floors.md) a later one of each miss, with its floor.

## A cached read through a signed site

`scripts/signed-reads -short -reads 10000 -rounds 41`, with 10,000 known tokens and an edge of 4 threads, without the first round. Short rounds keep the cases close in time. The target is 1.2.

| Size; rounds | Public, CPU µs | Signed site | Ratio of the means; quartiles of the rounds |
|---|---|---|---|
| 200 KB; 32 | 59.2 | 68.3 | 1.16; 1.06 to 1.24 |
| 1 KB; 40 | 33.6 | 41.8 | **1.24**; 1.16 to 1.36 |

A file that another reference outlives has 1.17 and 1.25. Three and six longer rounds without the priority gave 1.19 and 1.25. The 8 to 9 µs are [as flat as before](../design/sites.md#cpu-time-of-a-cached-read). [Later changes](../design/sites.md#allocations-and-cache-misses) met the target.

## The edge

`gimbal-lab bench edge-misses --duration 6s --set settle=0s --set warmup=3s`, alternately, with seeds 29715 to 29717. nginx is [that of 81d8f49, made to miss](edge-targets.md#throughput-and-cpu-time).

| | Reads/s | Busy cores of 8 | CPU ms per read: edge; all servers | p99, ms |
|---|---|---|---|---|
| `gimbal edge` | 4,873, 5,399, 5,778 | 6.3 to 6.7 | 0.44 to 0.49; 1.16 to 1.28 | 17 to 20 |
| The same with up to four connections to a near gateway | 5,799, 6,343, 6,988 | 7.1 to 7.5 | 0.39 to 0.45; 1.07 to 1.23 | 20 to 24 |
| nginx | 6,029, 5,736, 7,338 | 7.6 to 7.8 | 0.52 to 0.62; 1.07 to 1.32 | 18 to 24 |

**The target of twice nginx's rate is missed: the edge has 0.79 to 0.94 times it,** and had 0.73 in an earlier pair. Its lead on the loaded machine did not recur. There are two causes.
Gateways and nodes take 60% of the CPU time, so even a free edge would gain under twice. And the one connection to a near gateway leaves cores idle.

The second row replaces the 1 in `selectConnection` with 4. It gains 17 to 21% and adds about 3 ms to the p99. It is not committed, since it was not tried in a launch or an overload, or with several gateways.

One run each of `edge-fills`, `edge-hits` and `edge-disk-hits` confirms the earlier figures: a fill adds 0.80 ms, a memory hit takes the edge 0.17 ms, and disk hits reach 1.0 GB per CPU second.

## An index after ten times its blobs were deleted

Two clusters of `gimbal up --nodes 4 --standby 1 --shards 4 --partitions 16 --tombstone-retention 2m` got the same 5,000 blobs of 10 KB. One also stored and deleted 50,000, and then waited for 7 minutes.
Each then replaced a node three times, alternately and without priority. The target is 1.2 times the new cluster's figures.

| | New | Aged |
|---|---|---|
| Records per node | 5,006 | 5,006, after a peak of about 51,000 |
| A replacement: MB between the nodes | 44.6, 44.5, 44.4 | 44.6, 46.6, 44.4 |
| Their CPU seconds | 0.80, 0.66, 0.81 | 0.84, **1.16**, 0.71 |
| Seconds | 1.2, 0.7, 0.9 | 1.0, **2.6**, 0.8 |
| The index's tables, MB | 1.09, once flushed | 1.26 to **1.47** |
| Its directory with the logs, before the replacements, MB | 1.9 | 1.8, **2.9, 2.8, 7.7** |

Records and bytes moved meet the target, and so do the medians of the times. The index's files do not at this size, but they had been 23 to 26 MB. The slow replacement was not traced.

## S3 conformance

The [same 182 of 205 tests](../design/s3.md#conformance) pass on SQLite and on PostgreSQL, with boto3 1.43.11.

## The fault check during conversions

`gimbal-lab check --seed 29720 --duration 150s --layout lean --convert --large-upload-period 3s` ran twice.

| Scheduling | Result |
|---|---|
| Below other programs on all cores | **One violation** (`unreadable`) in 10,943 requests. A read of 21 MB reached its timeout of 30 s, for 22 s of which the gateway or the client was not running. The blob was later read whole in 0.7 s. |
| With priority on 10 cores | No violation in 22,869 requests, 44 epochs and 11 conversions |
