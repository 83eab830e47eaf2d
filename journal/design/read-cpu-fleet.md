# CPU time of a routed read

## Problem

`fleet-routed --scale 0.05` took 1.3 to 1.5 ms per read of 200 KB over all servers, and the target is 1 ms. On 26 real machines only 42 to 55% of the fetches were whole copies.

## Where the time goes

`perf record -a -g` for 5 s at `baaf5187`, on 10 cores of a shared Intel VM without hardware counters; one run. The scenario without its events took 0.79 ms per read, with 73% hits, and 89% copies among the fetches.

| µs per read | Gateways | Nodes |
|---|---|---|
| Go's scheduler and monitor thread, with their wake-ups | 89 | 67 |
| Delivery of packets over the virtual links, with the receiver's wake-up | 42 | 21 |
| Sending and receiving, with the kernel's copies | 60 | 25 |
| Files, and other system calls | 16 | 51 |
| AES-GCM and TLS records | 27 | 26 |
| BLAKE3, decoding and signatures | 27 | 4 |
| Copies in user space | 19 | 20 |
| Allocation, collection and page faults | 41 | 48 |
| Pebble | 0 | 11 |
| The rest: HTTP, fetch, RPC and handlers | 141 | 105 |

By purpose, and estimated from the call trees: a hit costs 0.2 ms, a copy adds about 1, and slivers add about 4. Scrubbing, index sync, heartbeats and metrics are 0.1 ms per read, and the 0.1% of uploads 0.05.
The kernel's network work, one read of the file, the cipher and the hash are 0.22 ms, which is the floor on this machine.

With the events it took 1.27 ms, and 32% of the fetches took the slivers. **So the largest part that can go is the slivers**, and no site in the code has over 2%.

## Copies in place of slivers

The model runs the real downloader and transport in virtual time. Its links have no burst, so it declines more copies than the lab.

    go test ./internal/gateway/download -run 'Model$' -v -model.nodes 200 -model.gateways 24 -model.mbit 160 -model.load 0.22 \
      -model.median 200000 -model.sigma 0 -model.copies -model.duration 3s -model.fault none -model.jitter 4ms

Percent of the fetches from a copy; seed 1. The p99 stayed within 19.1 to 19.5 ms without jitter, and 25.2 to 26.2 with it.

| Variant | No fault | Slow links | Pauses | Jitter | Jitter, slow links |
|---|---|---|---|---|---|
| After the changes of the next section | 66 | 58 | 62 | 58 | 53 |
| Only a copy's timeout diverts copies, not a straggler (not kept) | 74 | 68 | 69 | 62 | 56 |
| **Every new suspect is probed** ([5942](../bugs/bug-5942-slow-nodes-take-the-probes-of-suspects.md)) | 85 | 78 | 79 | 72 | 68 |
| Both | 85 | 78 | 79 | 74 | 69 |
| **The probes, and a node's sliver time counts only above the hedge delay** | 86 | 80 | 80 | 83 | 77 |

Requests per fetch fell from 7.7 to 3.2 without faults, and from 9.5 to 3.9 with jitter. The p99.9 with faults rose from 22 or 23 ms to 30 to 38, and with jitter from 30 to 45: more copies now meet a node that has just become slow.
What is left are the faulty holders, and 12% that a busy holder declines. The wrong guess was that stragglers are too weak a reason for a suspicion. They only have to be tested promptly.

**The queue that a holder accepts follows the slivers' time:** twice their mean, from 16 to 32 ms. On the full fleet slivers took 20 ms, so a declined copy gained nothing and cost 44 messages.
With `-model.lognormal`, whose p90 is 4.7 times its median; each cell is before and after:

| Median jitter each way | Declined, % | Requests per fetch | p99, ms |
|---|---|---|---|
| None, with slow links | 11; 11 | 4.7; 4.7 | 19; 19 |
| 1 ms | 12; 2 | 4.4; 2.4 | 54; 54 |
| 2 ms | 12; 2 | 4.5; 2.6 | 88; 104 |
| 2 ms, with slow links | 12; 3 | 6.2; 4.0 | 100; 105 |

That p99 is the 1% of the copies that time out. The model's jitter does not fall with the messages, as the fleet's should.

The probes also help without copies. With 100 nodes at 50 Mbit/s and 8 gateways, the p99 fell from 41 to 30 ms with slow links, and from 39 to 30 with pauses, for 5% more requests.

## In the lab

`fleet-routed --scale 0.05 --duration 12s --skip-control` with half the corpus and caches of 60 MB; one run each, in a row, on the shared machine.

| Variant | Copies | Skipped as suspects | CPU ms per read | p99, ms |
|---|---|---|---|---|
| A copy ranks by its read's start | 73% | 9.1% | 1.20 | 27.1 |
| **It ranks later by its own link time**, so slivers overtake it | 77% | 3.3% | 1.20 | 25.1 |
| One write per copy, and `SO_RCVLOWAT` for one wake-up of its reader (`fe487df0`, removed) | 70% | 8.3% | 1.25 | 34.5 |

The single write moved a third of the node's work from the timer to the handler and saved little, since that work is per byte. Slivers then waited for the copy in the kernel.

- **Holders tolerate half of the typical rate.** On the real machines, with 5 to 30% steal, 40% of the nodes estimated 9 to 13 MB/s for links of 20. Below 12.5 they declined every copy, and so took no sample that could
  correct it. The gateway now sets the limit from the median rate. This was not measured on those machines.
- **A fallback counts as the periodic sample of the slivers.** Samples fell from 2.3% of the fetches to 0.2%.
- **A response asks its socket once whether it is drained**, in place of four system calls and a timer that woke a thread. Writing a response fell from 81 to 66 µs in two profiles.

## Result, and what stands in the way

At `a01a88ad`, on 10 cores of the shared machine. The changes are mixed with those of others, which landed in between.

| Run | Before | After |
|---|---|---|
| Without events, `--scale 0.02`, 48% hits; both builds at once, seeds 31 to 33: CPU ms per read | 0.95, 1.05, 0.95 | 0.91, 0.98, 0.96 |
| Its copies, % | 87, 86, 94 | 90, 92, 90 |
| Its p99, ms | 21.6, 21.4, 22.0 | 22.7, 21.2, 22.2 |
| `fleet-routed --scale 0.05 --duration 20s --skip-control`, once each and on different seeds: copies, % | 68.5, with the single write | 90.4 |
| Its CPU ms per read; p99 | 1.27; 24.6 | 0.78; 21.0 |

**The last row is no fair comparison:** the handover moved 903 MB before and 118 MB after, presumably held back by the machine's other load. A pair of runs on a saturated machine was void, since both generators lagged; the new build's
then failed 98% of its reads, and the old one's none. `aged-routed` was not run.

So a calm cluster gains a few percent, and the gain under faults and jitter is shown in the model and by the share of copies. Twice the floor is out of reach by local changes: the profile is flat, and a third of it is wake-ups and allocation.
The p99 of 19 to 22 ms is two copies on one link, and only a layout with smaller parts would lower it.

## Not built

| Option | Reason |
|---|---|
| A gateway's threads follow its load | With one thread, gateways took 0.45 ms against 0.49, and with two 0.48; one run each. |
| A handler on the connection's reader | Its goroutine, context and stack are about 3% of the nodes' time. A read from the disk would block the connection. |
| Two or four holders with a part each | The link time falls to 5 or 2.5 ms. But if 15% of the holders are slow or new, 28 or 48% of the fetches take the slivers. |
| Three holders, with two halves and their parity | It would tolerate one slow or busy holder, and about halve the steady p99. By estimate a miss costs 1.3 ms against 1.5, but a rotation rebuilds three times as many parts, copies take 1.5 times the space, and unlimited links pay for a second request. |
| A second whole copy | About a tenth less CPU time, by estimate, for a sixth more storage. |
