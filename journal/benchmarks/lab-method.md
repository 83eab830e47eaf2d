# A lab with finite gateways, slow clients and a real disk

## Problem

`40aec3d` met its promise in the lab and broke it on many machines. The lab gave gateways unlimited links and spare cores, had one kind of
reader, read from memory, and divided by a control run that cache fills could slow.

Earlier trials with the old method, one run each unless a list is given:

| Run | Fills | Control p99, ms | Test p99, ms |
|---|---|---|---|
| Full fleet, two node machines cut off | default | 109 | 361 |
| A tenth | default | 22, 51, 35 | 84, 102, 68 |
| A tenth | off | 22 | 28 |
| `launch` with 12 gateways on 24 machines | default | 107 | 168 |
| The same | off | 43 | 776 |

The fourth row is a ratio of 1.56 for a p99 of 3.9 times what the cluster achieves without fills. Two sweeps of `launch --scale 0.2 --duration 20s` over 24
seeds had medians of 1.41 and 1.39; the second had two seeds at 3 or more, which three seeds would probably have missed.

## How 40aec3d does now

**One shortened run each**, with default settings. Events move in proportion to `--duration`, so the first seconds of a launch weigh more than at full
length. No run had a wrong answer. Bold values break a requirement.

On one otherwise idle virtual machine of 32 AMD EPYC cores, at full scale, seed 7101; p99 of the background in ms:

| Scenario | Length | Without caches | Control | Test | Ratio | Other results |
|---|---|---|---|---|---|---|
| `gateways` | 30 s | 9.4 | 8.7 | 128 | **14.7** | The slow gateway's own clients are left out. p99.9 ratio 27; no other read failed. |
| `downloads` | 20 s | 29.7 | 24.3 | 199 | **8.2** | 677 downloads, none late or refused; longest wait 543 ms at p99. |
| `busy-cores` | 28 s | 30.6 | 23.2 | 87 | 3.8; **5.7** in the first 20 s | 14.4 of 20 cores; no refusal. |
| `disk` | 20 s | | 18.8 | 58 | **3.1** | The disk reads 2.2 GB/s at random. Handover used 44% of the idle disk time. |
| `viewers`, no control run | 20 s | | | failed | | **2,418 cut off, 83% refused, 1,421 MiB**; 2.4 node bytes per byte; 15% of the background failed. |
| `noisy-clients` | 39 s | | 26.9 | failed | | See below. |

| Noise, 6 s each | Crawl | Absent | Expired | One byte | 404s undecided | Handshakes |
|---|---|---|---|---|---|---|
| Background | **6.3% fail** | **13.8** | **22.3** | **18.3** | **44.3** | **92% fail** |

A 404 added 0.51 (absent) and 0.67 (expired) of a cold read's node CPU. The mean read here is about 850 KB, so this says little about 200 KB reads.

On 24 virtual machines of 6 cores, joined by tunnels and unequal in speed, with runs of 20 s:

| Scenario | Without caches | Control | Test | Ratio | Other results |
|---|---|---|---|---|---|
| `fleet --scale 0.1`, seed 7102 | 26.3 | 62.6 | 113 | **4.3** | 1.8 by the old method. One machine cut off; no failed read; 35 cores. |
| `launch-wide`, seed 7103, void | 63.2 | 191 | 260 | **4.1** | Caches make the control run **3.0** times slower. Repair still took 304 Mbit/s in the first run. |

`peers --work small-cpu-30 --duration 18s`, on the machine of 32 cores, for 200 KB reads on 100 nodes:

| System | Peak reads/s | CPU ms per read at the peak | At 30% of it |
|---|---|---|---|
| Gimbal | 7,774 | 3.22 | 5.31 |
| SeaweedFS, 3 replicas, through its filer | 17,970 | 1.42 | 1.58 |

Not measured: the sweep with the new method, the full fleet, anything through the edge at full scale, and cached reads with cubic. The machine at hand does not
list cubic in `net.ipv4.tcp_allowed_congestion_control`, without which the kernel refuses it as a namespace's default.

## Why a bulk upload misses shards

A write returns at its quorum, so a closed loop runs at the pace of the faster two thirds of the nodes, and nothing slows it for the rest. A slower machine falls behind
until each gateway's 64 MiB for stragglers is full, and its transfers are then left to repair, which costs it more than the write would have.

At a tenth of the fleet, 15,300 uploads in 26 s abandoned 9,190 transfers, and none failed. Of one sampled node per machine, one had restored 40 MB and still lacked
1,852 pairs; no other had restored more than 0.6 MB. Repair ended 24 s after the upload. On one machine, 2,406 uploads abandoned nothing. The lab now waits
until the status shows no missing pair and unchanged stored bytes for 3 s. Several hosts have a fixed start time, so there an unfinished repair voids the report.

## Choices

| Question | Choice | Rejected, and why (none of these was built) |
|---|---|---|
| A gateway short of CPU | Stop it for 75 of every 100 ms, as a CPU quota does. | Competing busy loops: their effect depends on the scale and on the host. |
| A limited page cache | Evict random extents, found with `cachestat`. | A memory cgroup also counts the heaps, so a node that saved memory would gain cache. |
| The cores of `busy-cores` | 20. Unconfined, a test run of 42 s took 16.4. | Deriving them in each run would let a cheaper build lose its spare cores. |
| Undecidable 404s | Kill 40% of the nodes, at 35% load. No noise was answered in that window. | At 50% load, the remaining links would be 83% full whatever the product did. |
| Twice the handshakes that the cores can do | Four cores per gateway, an RSA key of 4,096 bits, and a rate measured at the start. | With 2,048 bits and 32 cores, the generator would be the limit. |
| Machines cut off | The scenario drops their nodes' packets. | Killing hosts from outside loses their results, and is not repeatable. |

## Wrong guesses

- **The first `downloads` passed,** at a ratio of 1.64. Its rates were log-uniform by client, which gave 200 clients on 2.4 GB of blobs. Log-uniform by download, slow
  ones accumulate to 600; with that and 4.8 GB, the ratio is 8.2. Both changed together, and the run went from 30 to 20 s.
- **The first `viewers` was void,** with a generator lag of 13 ms on 0.7 cores. The suspect was the kernel's doubling of the descriptor table during 10,000 dials. With the table
  grown beforehand, one run at the same arrival rate had 3.5 ms.
- **A start on several hosts hung** after an earlier lab had been killed. Its packet filters had outlived their links and attached to the new ones, and a new controller waits for every node.
- **A short `launch-wide` has no cold reads.** The test run repeats the control run's requests, and 4.8 GB of caches hold 20 s of them. By estimate it needs about a minute.
