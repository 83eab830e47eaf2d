# One deadline, fair admission and paced streams

## Problem

The first release met its targets on ideal gateways with one kind of reader, and failed without them
([lab-method.md](../benchmarks/lab-method.md)): a ratio of 4.3 on a tenth of `fleet`, 14.7 in `gateways`, 8.2 in `downloads`, and thousands of
viewers cut off. Reading the code showed three causes.

- A fill had one fixed source that was neither ranked nor hedged, so the slowest gateway set everybody's p99.
- Admission, fills and deferral each delayed a read on their own clock. Their timeouts added up to more than the read's 0.8 s.
- Admission knew a fetch's size, but not who asked, what it cost the nodes, or whether anybody was waiting for its bytes.

## Method

Unless a row says otherwise, runs are `gimbal-lab bench SCENARIO --scale 0.2` on shared VMs of 6 or 8 cores, once each, with the
variants of a seed in turn on one VM. `launch` lasts 20 s, so its p99 is the 15th slowest of about 1,450 reads, and equal runs differ
by a third. The handover and the transport were rewritten at the same time, so a comparison with `40aec3d` includes them.

## Deleting deferral failed

The prediction was a cold ratio of 1.6 instead of 1.3 without deferral and the growing probation queue, which earlier trials had
found within the noise. `1de4892` deleted both. Its first seed gave 1.32, like the old code. Ten more gave 1.2 to 7.6, and `771eec6` brought
both back. The table has the background ratio of `launch` on six of the worst seeds, so it is biased against the first row.

| Variant | 9415 | 3302 | 3401 | 3403 | 3501 | 3503 |
|---|---|---|---|---|---|---|
| `40aec3d` (two runs on four seeds) | 1.6, 3.6 | 1.5, 1.5 | 1.6, 1.5 | 1.4 | 1.9 | 1.5, 2.1 |
| Neither (`1de4892`) | 4.3 | 2.9 | 3.8 | 7.6 | 3.2 | 2.5 |
| Growing probation alone | 4.6 | 2.4 | 3.0 | 2.9 | 1.6 | 2.0 |
| Deferral by admission, from 12 ms of queue, alone | 3.9 | 2.0 | 2.8 | 2.6 | 2.1 | 2.4 |
| Both | 2.7 | 1.8 | 2.3 | 1.9 | 2.0 | 1.8 |
| Both, from 7 ms | 4.9 | 1.8 | 3.5 | 2.7 | 1.6 | 3.3 |
| The old signal without its trend | 3.1 | 1.7 | 2.7 | 2.7 | 1.5 | 2.5 |
| The old signal (`771eec6`) | 4.0, 8.1 | 1.7 | 2.6, 1.8 | 1.6 | 1.4 | 2.0, 2.2 |
| Also back in the read class at 60% of the deadline | 4.9 | 2.2 | 2.2 | 1.5 | 1.6 | 2.1 |
| **Also out of the admission window** (`d488baa`) | 2.7 | 1.5 | 1.8 | 1.4 | 2.0 | 2.0 |
| The same, deferring from 10 stripes instead of 16 | 2.0 | 2.0 | 2.1 | 1.6 | 1.6 | 2.5 |

- Deferring more is worse. A p99 has room for 15 slow reads, and the variants that deferred 30 to 70 put deferred reads into it.
- The access log showed what the ratios did not. Deferred fetches kept their room in the window, so the small reads that they gave
  way to waited up to 295 ms at the gateway instead.
- So admission is not quite the only stage that delays a read: it permits deferral and bounds its bytes, and the downloader, which
  learns the size and sees the nodes' queues at once, picks the fetches.

## Fills

Earlier trials: without fills `launch` exceeded 3 on 14 of 24 seeds, and with fills only during a backlog on 10. So they stay, and
are ranked and hedged. `gateways --scale 0.15`, as cache ratio / background ratio:

| Variant | Links of 281 Mbit/s, seed 21 | Links of 750 Mbit/s, seed 22 |
|---|---|---|
| `40aec3d` (seed 12) | 1.75 / 25.6 | |
| No fills | 0.79 / 17.0 | 0.84 / 26.7 |
| Hedged, not ranked | 1.46 / 13.4 | 0.76 / 8.7 |
| Hedged, and skipped above one node fetch of overhead | 1.30 / 5.4 | 0.70 / 7.2 |
| Hedged, and skipped above half of one | 1.15 / 4.7 | 0.75 / 7.7 |

These runs lack the growing probation queue. With it, the last row's second column was 0.82 / 4.0 (seed 72).

Half a node fetch was the first choice, and the other sections' runs use it. Under CPU pressure it skips every owner, which sends more
to the nodes and costs more CPU. The limit is now one node fetch. The sweep is 24 unused seeds (8160 to 8183), all three builds on each
seed's VM in rotating order, at `8d32852`. No ratio reached 3, no read failed, and no run was void.

| | `40aec3d` | Half a node fetch | **One node fetch** |
|---|---|---|---|
| Sweep of `launch`: background ratio, median and worst | 1.50, 2.63 | 1.71, 2.40 | 1.60, 2.26 |
| The same, cold ratio | 1.48, 2.93 | 1.73, 2.73 | 1.64, 2.57 |
| `launch-churn`, cold ratio (seed 68) | 1.35 | 2.19 | 1.83 |
| `busy-cores` on 4 cores, 28 s, seed 69, on different VMs | 3.6, 3.7, 4.2 | 1.5, 3.8, 5.7, 9.5 | 3.7, 3.8, 7.2 |
| The same, node bytes per byte | 0.33 | 0.38 to 0.47 | 0.37 to 0.39 |
| A tenth of `fleet` on 24 VMs: p99 without caches, with them, and in the test, ms | 26, 63 | 24, 25, 39 (seed 51, void) | 32, 36, 51 (seed 54) |
| The same, ratio and ratio in the first 20 s | 4.3 | 1.60, 1.75 | 1.58, 1.60 |

The median launch is still about 7% worse than with `40aec3d`, whose handover was slower; the cause was not isolated. The tenth took 33 to
34 cores, with no failed read. `busy-cores` at this size depends more on the VM than on the build, and is not solved.

- A hedge after three mean node fetches fired 7 to 20 times in a launch's first second, on the largest fetches, and doubled their
  bytes at the worst moment. The owner was only waiting for the same nodes. A fill is now hedged only if its owner also stops
  acknowledging other requests.
- Letting a copy enter the main queue on its second miss, so that a launch settles in every cache, gave a ratio of 14 instead of 4.6
  in `gateways` at full size (seed 32, one run each on nearly saturated cores, with other changes between). Not kept.
- Routing by partition at the edge was not built or measured.

## Hedges in a burst

With 8 gateways, a launch's first 100 ms left a backlog of 300 ms at the nodes, where the arrivals explain about 100. The access log showed
the same blob coming from the nodes at several gateways. Both kinds of hedge were feeding the backlog.

- A fill was hedged unless its owner acknowledged other requests. Two of many gateways exchange only a few a second, so 30 to 39 fills
  were hedged in a launch of 60 blobs. The hedge timer now sends an empty fill, and hedges only if that is not answered.
- Every sliver request overran its prediction, so each gateway spent its whole hedge budget. The delay now grows by three times the median node's queue.

The table counts reads above 100 ms in the gateways' access logs, of about 580 in `launch --scale 0.2 --duration 3s --set cluster.gateways=8`, one run each.

| Variant | Seed 112 | 113 | 114 | Late sliver requests |
|---|---|---|---|---|
| Before, two runs | 45, 56 | 91, 98 | 123, 150 | 1,339 (seed 114) |
| A fill that its owner defers leaves the admission window (not kept) | 41 | 95 | 108 | |
| Fills also bypass admission (not kept) | 41 | 75 | 116 | |
| Probe before hedging a fill | 39 | 69 | 65 | 818 to 1,037 |
| **Also postpone sliver hedges** | 26 | 51 | 49 | 177 to 305 |

On unused seeds with 100 Mbit/s links and 6 gateways, the bursts were mild, and the second change moved that count from 7 and 0 to 2 and 0 (seeds 1201 and 1202).
It did not hurt `slow`, whose p99 was 166 ms before and 143 after (seed 1203, beside other load).

### What remains in `gateways`

Its p99 has room for 200 ms of the first 20 s. In a launch's first 100 ms the nodes are asked for more than their capacity even with perfect fills,
and for 500 ms the fills take the gateways' links to over 90%. A fill crosses those FIFO queues four times: its request, the owner's requests, the reply
and the response. At full size, with the new cache and before the two changes above, the p99 was 53 to 104 ms in the first second (375 in one run), and 11 to 14 ms in seconds 2 to 10 without the rotation
(23 to 29 with it), against a control p99 of 9. Putting small messages before HTTP responses on a gateway's link was not built.

Skipping an owner sooner only moves the queue to the nodes. At `--scale 0.2` (seeds 112 and 113), the limit of one node fetch gave a p99 of 88 and 87 ms, and half of one 100 and 127.

## Fairness

Sharing the window fairly is not enough. It lets the nodes queue for 200 ms, which is eight times the steady p99 for everybody. So a
client with more fetches in flight than all the others gets a window of twice the base delay, and what that holds back uses the stream
class. Lookups deliver nothing, so they earn no window, and a flood of absent IDs runs about five at a time.

`noisy-clients`, background ratio by phase. No background read failed in any of these runs.

| Run | Crawl | Absent | Expired | Ranges | Undecided | Handshakes |
|---|---|---|---|---|---|---|
| Full size on 32 cores, 52 s, seed 31 | 1.61 | 1.26 | 1.10 | 1.49 | **3.87** | 1.58 |
| 2 cores per gateway, seed 70 | 2.96 | 1.10 | 1.26 | 1.58 | **3.33** | 0.97 |
| 1 core per gateway, seed 42 | **8.24** | 1.35 | 0.96 | **4.36** | 2.65 | **4.72** |
| Through the edge, seed 71 | 1.45 | 1.16 | 1.24 | 1.64 | 1.64 | |
| No noise at all, seed 41 | | | | | 2.01 | |
| `40aec3d` without TLS, seed 14 | | | | | 20.6 | |

The undecided phase kills 40% of the nodes, which doubles the p99 by itself. The cause of the rest was not isolated. A 404 cost 0.11 to 0.27
of a cold read's node CPU.

## Streams

Read-ahead doubled whenever the client waited, and a socket's buffer made every client look fast. It is now 250 ms of the client's
rate, measured only over the time spent waiting for the client. A fast client needs 9 round trips for 47 MiB instead of 6.

A stripe is the unit of verification, so 10,000 viewers hold 2.5 GB somewhere. The response now waits until the socket has nearly drained,
and then passes a whole stripe to the kernel. At first 17% of the viewers still blocked in their write, because the kernel keeps a slow
peer's send buffer small; the buffer is now reserved and then unlocked for tuning. 10,000 steady viewers then held 160 MB in the process.

| Scenario | `40aec3d` | Now |
|---|---|---|
| `downloads`, background ratio | 9.96 (seed 13), 9.57 (61) | 1.30 (13), 1.55 (61), 1.46 (62), 1.61 (63) |
| `viewers`, 2,000 of them | 1,020 cut off, ratio 27.5, 827 MiB | none cut off or refused, ratio 1.47, 260 MiB |
| The same through the edge | | none refused, ratio **53**, 292 MiB |
| `viewers`, 10,000 on 32 cores without GFNI | 2,445 cut off, 80% refused, 1,451 MiB | none cut off, **23% refused, 1,760 MiB** |

A heap profile of such a run had 150 MB in Reed-Solomon encoders and their pools, which processors without GFNI built for every
stripe. `f8d8f6a` decodes without them, at the same speed. A tenth of the viewers start within 10 MiB of a clip's end, and
are fetched whole in the read class; that burst remains.

Wrong guess: the first full-size runs refused 61 and 70% because `--duration` had also shortened the ramp from 10 s to 2.

## Other scenarios

| Scenario | `40aec3d` | Now |
|---|---|---|
| `overload`: slowest refusal, goodput, recovery | 808 ms, 129%, 2 s (seed 64) | 611 ms, 133%, 2 s (64); 559 ms, 129%, 3 s (65) |
| `slow`, ratio | 1.18 (66) | 1.21 (66), 1.14 (67) |
| `launch-churn`, cold ratio | 0.98 (17), 1.35 (68) | 0.94 (17), 2.19 (68) |
| `gateways` at full size, 16 s, with 24 of 32 cores busy | 14.7 | **4.6** (32), cache ratio 0.91 |
| `launch-wide` on 24 VMs, 45 s: ratio, cache ratio | 4.1, 3.0 | 1.32, 0.98 (52) |

The last run is void, because the corpus's repair had not ended when its first control run began. In `gateways --scale 0.15` the ratio is
1.8 to 2.7 until one gateway's link slows, and then rises to 6. The cause was not isolated.

Two guesses at that cause lost. One let a skipped owner's share pass to the next gateway by rendezvous order. The other counted an owner's wait for the
nodes, beyond three node fetches, as its overhead. `gateways --scale 0.2 --duration 24s --skip-control` on seed 9301, once each on one VM, gave a background p99 of
88 and 112 ms without either, 171 with the first, 432 with the second and 155 with both. Without them, the slow link did not raise the p99 at all in those runs.

## What it costs

The lock-free shedder, the shorter timeout in overload, last-in-first-out admission, the backoff per peer, deferral's suspension and
corking are gone, and `overload` does not miss them. The code is no smaller: `gateway` and `download` had 5,300 lines for reads, and the
packages that replace them have 6,260, plus 450 in `liveness`. Fairness, audiences, the access log and general sources are new.

## Stalled clients

`40aec3d` disconnected a client that accepted no stripe for a second while memory was short, which is what cut viewers off. Without that rule, a stalled
write keeps its stripe until the timeout. With 64 MiB of read memory and 400 stalled clients in virtual time, 161 of 400 small cold reads were refused when
the clients had distinct addresses, 186 when they shared the reader's, and none when they shared another. `40aec3d` refused none. A viewer at 30 KB/s needs
8.5 s for a stripe, so no short timeout separates the two; a write that could release its stripe and resume would.

## The rules as built

As of `d74b435e`. [The manual](../../docs/internals/read-path.md) has the outline.

While the nodes' uplinks are full, each 16 MiB of a blob has a *cache owner* among the gateways, by rendezvous hashing. A miss asks
it first, which is a *fill*, so the nodes send a popular stripe once and the caches add up. A fill may add 2 ms to a read, or as much as fetches
from the nodes are slower than usual, or four times what the median owner adds, up to three such fetches. A gateway skips an owner that adds more, and measures it with empty fills. If an owner does not answer
even those, or sends nothing for 3 s, the fill is cancelled and the nodes are asked. That also happens with a quarter of the time left, if a fetch from the nodes
fits in it. Otherwise a second fetch would only add to their backlog, and the read's retry joins the fill. An owner that answers but does not deliver, while the nodes
do, then gets one fill after 1 s, and at doubling intervals of up to 30 s. An owner ends a read's fill once no node has replied to any of its fetches for 300 ms.
A gateway that reaches too few shards refuses fills.

An owner whose own uplink is limited *delegates* its first miss: it refuses the fill ahead of all queued replies, and the caller asks the nodes. At the second miss
it *recalls* the stripes from that caller, and caches them. So a blob that is read once crosses no link between gateways.

| Situation | Rule |
|---|---|
| A node falls silent, or takes three times the prediction | It is *hedged*: another node is asked too, within a budget of 10% more bytes. That happens after 20 to 250 ms, later while the median node has a queue or the latest replies are slow, and in a third of the time for a fetch's last few requests. |
| A burst leaves a backlog on the links or the cores | The largest fetches are *deferred*: they leave the admission window and request nothing until the queues and response times fall, or 40% of their time is left. Nothing is deferred while over a quarter of the nodes have failed. |
| Owners of more than `f` shards fail, and no other has the blob | The read is refused at once. |
| A node is the last that a fetch waits for, and is hedged | The gateway reports it to the other gateways, which avoid it until their own probe succeeds. All gateways together report at most 5% of the nodes per second, after a burst of 8 each. |
| A node looks slow or has failed | Reads avoid it, and single slivers probe it until it recovers. |
| A slot is moving, or being rebuilt | Its source, or another shard, is asked until the slot is complete, then its owner. |
| A stripe does not match the blob ID | Its 4 MiB group is fetched again with hashes per sliver. The node at fault is reported, and is a last resort for 10 minutes. |
