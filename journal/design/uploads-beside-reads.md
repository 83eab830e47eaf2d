# Uploads beside reads

## Problem

Uploads as 5% of the requests raised the p99 of a launch on 14 cores six to eightfold, and a surge of large ones raised it 4.5-fold.
It was not known whether they took links or cores from the reads. They took both.

## Method

*Small* is `uploads --scale 0.3 --duration 12s --set corpus.size_mb=2000 --skip-control`: 30 nodes on 4 or 6 cores of a shared VM. *Full* is the scenario, or the
launch with 8 gateways of 100 MB and 5% uploads, for 14 s on 14 cores of a quiet VM. **Each figure is one run.** Equal small runs differ by a third, and by more where steal time is noted.
p99 is that of the background reads, in ms. The downlinks' queues were sampled with `tc -s qdisc`.

## Links

| Small, 6 cores, seed 1 | p50 | p99 | Downlink queue at p90; p99, ms |
|---|---|---|---|
| No uploads | 7.5 | 52 | |
| Before | 20, 32 | 361, 343 | 20; 38, with drops |
| With `cluster.router_hop` | 8.6 | 215 | |
| The credit rate forced to the link's | 9.2 | 67 | 2.7; 3.9 |
| The local delay of a write counts only its own queue | 18 | 368 | 18; 27 |
| The search restarts from the uplink's rate | 11.5 | 113 | 3.2; 9.8 |
| **Both** (the first run restarted with the slowest growth) | 9.5, 9.7 | 98, 100 | 2.8; 6.0 |

This is [bug 7800](../bugs/bug-7800-stale-credit-rate-fills-downlink.md). The lab meets it on every node, because it stores its corpus before it caps the links. A real cluster meets it only on a link that slows down.

## Cores

On these links a byte of slivers costs 18 to 22 CPU s/GB, about four times as much as on fast ones, since each write has 17 KB. `perf` over all processes, small, in cores:

| | No uploads | About 95 MB/s of slivers |
|---|---|---|
| The gateways' writes, and their reads of credits and replies | 0.29 | 0.65 |
| Encoding and hashing | 0 | 0.18 |
| The gateways' scans of the sockets' backlog | under 0.01 | 0.17; now 0.03 |
| The nodes' reads and writes on sockets | 0.33 | 0.66 |
| The nodes' stores | 0.01 | 0.18 |
| Scheduling and interrupts | 0.43 | 0.77 |

So the first guess, encoding and hashing, is an eighth of what uploads add. The rest is spread over all processes, and no thread priority reaches it. Only the rate of writes does.

| Option | Result |
|---|---|
| **No scan of all sockets before and after each write, beside separate queues** | Kept: 0.14 cores of the table above. |
| One encoding or hash at a time; three at full size | Small: 219 against 201, and 279 against 375. Full: 88 against 109. Within the noise. |
| Low-priority threads for them | Not built. They cover the same eighth, and a descheduled thread keeps its P and delays each collection. |
| Grants of 6 or 12 ms instead of 3 | No less CPU time. At 12 ms a write exceeds the shaper's burst, interrupts take 0.6 cores instead of 0.18, and the p99 is 156 against 100. |
| Each node divides its credit for writes by its core delay over 0.4 ms | Smooth for large uploads: 109 against 314 at full size. But the nodes slow down unequally. In the launch with small uploads a gateway abandoned 287 transfers instead of 22, and the cores were 96% busy instead of 90% for 40% of the uploads. |
| **The sender spaces its writes to keep a share of its cores idle** | Chosen. All receivers stay in step, and it also works on fast links, where a share of the credit rate limits nothing. |
| That, with a floor that rises only while the rate is at it | Starved the uploads on a host with steal time: 6 MB/s of slivers. It now rises whenever writes wait. |
| **And time that was yielded earns no [pause credit](upload.md#nodes-behind-the-quorum)** | Pauses for the slow nodes fell from 18 to 20 s per gateway to at most 1.6, and the slowest upload from 29 s to 17 and 20. |

The losing options were prototypes behind environment variables, and were not committed.

| Small, 4 cores | Seed 4 | Seed 5 |
|---|---|---|
| With the fix for links: p50; p99; cores busy | 40; 516; 91% | 109; 703; 94% |
| And the pacer | 12; 149; 77% | 15; 118; 79% |
| And no pause credit, at 10% of steal time | 18; 240; 77% | 25; 226; 78% |

These have an idle share of 20%, and precede the pacer's burst of 3 MiB, which lets an occasional small upload pass on cores that other work keeps busy.

## Full size

All rows have the fix for links. Those with the pacer ran on another VM and a later commit, which also has a faster handover and a reservation for each small public upload.
*Uploaded* is the share of the offered bytes that was certified within the 14 s. No upload or read failed.

| `uploads`, seed 7801; control p99 23 | p99 | After the first 2 s | Cores busy | Uploaded | Slivers and handover, MB/s |
|---|---|---|---|---|---|
| No pacing | 314 | 129 | 84% | 23% | 149 |
| The nodes' credit | 109 | 51 | 77% | 14% | 126 |
| The sender, 20% idle | 142 | 104 | 86% | 9% | 81 |
| **The sender, 12% idle** | 86 | 59 | 84% | 27% | 160 |

At 20% the uploads were at their floor, probably because handover filled the cores up to its own lower target. At 12% they get no less than without pacing.

| Launch with 5% uploads, seed 72001 | p99 | The crowd's | Cores busy | Uploaded; their p50, ms |
|---|---|---|---|---|
| No uploads | 102 | 91 | 67% | |
| No pacing | 383 | 252 | 90% | 98%; 94 |
| The nodes' credit | 224 | 127 | 96% | 38%; 6,029 |
| The sender, 20% idle; 12% was not run | 343 | 146 | 95% | 94%; 1,191 |

## Missed targets

- **`uploads`: a ratio of 3.8 over 14 s, against 3 and 1.5,** and 2.6 after the first 2 s. The launch's first second sets the p99: its p95 is 219 ms while the downlinks carry only 30 MB/s.
  The defined 60 s were run only [at a small scale](#refusing-uploads).
- **Half of its uploads are not certified in time.** They offer 312 MB/s of slivers, which takes about 7 cores, and the reads leave about 6. The excess [is refused](#refusing-uploads). This is [bug 8042](../bugs/bug-8042-uploads-need-more-cores-than-a-launch-leaves.md).
- **The launch with uploads: 343 ms against 80.** Without any upload it has 102. An upload of 0.8 MB costs 175 ms of CPU time on 100 nodes, so 18 a second take the cores from 67 to 90%.
  The pacer protects the first seconds (a p95 of 201 and 120 against 415 and 399), but eight gateways' floors then exceed the demand, and the backlog saturates seconds 5 to 8.
  A lower floor would fail uploads instead. Only a cheaper upload meets this target: [its calls and wake-ups on 64 nodes](../benchmarks/upload-floors.md) are three quarters of its cost.

## Costs

On cores that are over 88% busy, uploads beside [enough reads](../bugs/bug-8040-few-reads-slow-uploads-on-busy-cores.md) take longer, whatever keeps the cores busy. A node that lags meanwhile is left to repair sooner: a gateway abandoned 97 transfers instead of 12 and 22.
Where uploads take most of the cores the rate oscillates: in virtual time beside reads of 10%, they get 71% of the cores instead of 78%.
Nodes on other machines than the gateway's are not protected.

Uploads alone are not paced. `gimbal-lab peers` at a scale of 0.3 on 6 shared cores; the last two rows alternated, and the first ran earlier:

| Build | 200 KB, uploads/s | Their CPU time, ms | fsyncs | 100 MB, MB/s |
|---|---|---|---|---|
| 7991b41b, before both fixes and the reservation | 290, 219, 312 | 17.9, 18.9, 17.0 | 15 to 16 | 138, 192, 224 |
| The pacer's parent | 300, 313, 308 | 18.6, 17.8, 18.2 | 23 to 25 | 249, 243, 221 |
| With the pacer | 275, 309, 300 | 19.4, 18.2, 18.5 | 23 to 25 | 214, 256, 221 |

Small uploads took 2 to 4% more CPU time in each pair, which is within the spread of one build.

## Refusing uploads

This is [bug 8041](../bugs/bug-8041-uploads-time-out-behind-reads.md). `uploads --scale 0.3 --set corpus.size_mb=2000` over 60 s on 4 cores, seed 4, with 249 uploads; **one run each**.
The last two rows also have the two changes of the next section.

| Longest expected delay | Timeouts | Refusals | Uploaded | Uploads' p50, s | Reads' p99 | Steal time |
|---|---|---|---|---|---|---|
| Any | 76 | 0 | 12% | 17.5 | 147 | 3.7% |
| 15 s | 7 | 43 | 26% | 12.6 | 175 | 2.2% |
| **10 s** | 3 | 39 | 31% | 8.7 | 115 | 0.9% |

The estimate omits later arrivals and the upload's own time, and nothing is refused in the first 5 s, so a few uploads still time out. The scenario counts a refusal as an error, and still fails.

## Cheaper uploads

Uploads alone, on links of 50 Mbit/s and 6 cores of a shared VM. *Large* is 24 nodes and 109 MB/s of slivers from blobs of 0.2 to 20 MB. *Small* is 64 nodes and 47 MB/s from blobs of 0.5 to 1 MB.
CPU time is that of nodes and gateways, in s per GB of slivers. **Equal runs differ by up to 15%,** so only the counts are reliable.

A node receives a write of a large upload every 3 ms, and has 4.6 context switches for it. One is for the data. The timer of the next credit takes up to two, because the runtime polls
in whole milliseconds. The runtime's monitor thread wakes for that timer too, and after every ordinary system call it polls until the process is idle.
For a small upload a node has about 33 switches, 26 sleeps of that thread, 7 writes to sockets and 5 fsyncs, which were 6.
The thread takes 12 to 14% of a node's CPU time, and the two signature checks 5%.

| Option | Counts | CPU time |
|---|---|---|
| **The pairs share the index's fsync with the reservation** | 200 KB on 16 nodes: 18.3 to 18.7 fsyncs instead of 21.4 and 23.6 | Small: 61, 64, 55 against 55, 61, 55. No gain on tmpfs; a disk was not measured. |
| **One grant in each write.** The first two had exceeded the shaper's burst. | Small: 213 to 244 packets per MB at the nodes instead of 416 to 452. The uploads' p99 is 91, 136, 74 ms against 131, 101, 105. | Small: 62, 66, 50 against 61, 64, 55 |
| The reader writes the credit itself, and grants are at least 16 KB | Large: 254 and 256 switches per MB on the nodes, against 255 | 27.6, 25.9 against 25.2 to 26.9 |
| `SO_RCVLOWAT` for the rest of a TLS record | Large: more acknowledgements, and no fewer switches | 31.7 against 29.3, beside other load |
| A credit that is sent when data arrives, with a delay for the sender to wait, so the node needs no timer | Large: 224 switches. Within a burst, one for each write. | 26.3 |
| That, with the second and third rows | Large: 214 and 219 switches | 24.1, 24.4 against 26.1, 26.6. In `uploads` at a scale of 0.4: 62 MB/s against 61. |

The last four were prototypes, and were not committed. The best saves 8% for a change of the protocol, and nothing in the scenario.
On fast links, one grant in each write took 16.7, 18.7 and 15.2 ms per upload of 200 KB against 16.7, 17.5 and 16.4. For 100 MB it took 19.1, 22.0 and 19.6 s/GB against 18.7, 19.3 and 18.7, so it may have cost a few percent there.
It therefore exempts grants from 64 KiB on, and allows at least 16 KiB. That form was measured only beside other load: 314 packets per MB, and 27.7, 24.4 and 22.9 s/GB against 24.4, 22.9 and 23.8.

**The obstacle.** At a scale of 0.4, the offered 125 MB/s of slivers need 3.1 of 6 cores, and reads, handover and the idle share leave about 1.5. So the cost must halve.
Of a node's time with the best prototype, the scheduler and the monitor thread take 29%, the credits 12%, and the socket's reads with TLS 21%. Only fewer and larger writes reduce the first two,
and a write of 12 ms of link time delays the requests of reads by as much. Slivers that are paced by the sender's kernel, under one credit for many packets, were not tried.
