# A process that is short of cores or link

## Problem

On [1,000 nodes](../benchmarks/fleet-breakdown.md), nearly all failed reads were those of a few clients and gateways that had fallen behind once, and then never caught up.

## The client

[Bug 6062](../bugs/bug-6062-saturated-client-stays-overloaded.md). A limit must not slow or fail a program that starts 1,000 reads at once, holds slow streams or is far away. So there is none until half of the recent reads time out.
It then starts at 16, doubles in each round trip while reads take no longer than they did at 16, and holds their time halfway between that and the callers' timeout, which it learns from the abandoned reads.
A read counts only while it waits for the network. The limit ends 2 s after the last read that had to wait. Cancellations do not start it, and it [spares reads with a longer timeout or none](../bugs/bug-6501-client-limits-unrelated-reads.md).

The models in `client/read_limit_test.go` and `router_overload_test.go`, in virtual time:

| Variant | Reads 8 s after a pause, of 134: client without; with its own retries | Goodput at twice the capacity | Recovery from an outage, with reads of 1.2 s and a timeout of 2 s |
|---|---|---|---|
| No limit | 0; not run | not run | at once |
| Aim at half the timeout, and always grow by the square root | 133 or more; not run | collapses for 4 s in every 18 | 32 s |
| Aim between the base time and the timeout; every refusal is retried | 133 or more; **29**, and 31 after 40 s | 90 to 100% | 6 s |
| **The same, but a refusal is final if reads queue and its deadline is short** | 133 or more in 20 runs each | 90 to 100% | 6 s |

- **The excess must fail, not wait.** Where a layer's timeout does not cancel the layer below, each attempt that times out leaves up to three that all want an answer. The link is then full of duplicates, in whatever order a queue serves them.
  A prompt refusal leaves none. The third row shows it, since the client's own retries are such a queue.
- **Cost.** An outage in which reads time out also starts the limit. Recovery then takes one more round trip per doubling: 0.2 s nearby, and 2 s at 300 ms.

On real processes: `fleet-routed --scale 0.02 --duration 20s` without events, whose generator is stopped from second 2 to 5. One run each, on a busy machine. Failed reads in %, by 5 s:

| The generator's limit | Before | After |
|---|---|---|
| A `tbf` of 1,400 Mbit/s for 600 reads/s, or 960 Mbit/s | 33, 50, 90, 92 | 22, 6, 4, **0** |
| A quota of one core for 1,600 reads/s, which need about 0.4 | 81, 93, 94, 90 | 85, 88, 97, 93 |

**The limit does not help a program that is short of cores** ([bug 6320](../bugs/bug-6320-client-short-of-cores-stays-overloaded.md)).

## The gateway

[Bug 509](../bugs/bug-509-fleet-latency.md). A collapsed gateway answered 124,000 refusals and 11,000 reads. A refusal takes about 30 µs, and a read 300 µs on saturated cores, so **27 refusals cost more than serving the read.**
Thousands of runnable refusals delay each fetch, the window takes that for the nodes' queue and closes, and more reads are refused.

The trials ran `fleet --scale 0.02 --duration 16s` without events, three at a time on ten cores of a busy machine. One of the two gateways had a cgroup quota from second 0. Its 800 reads/s take 0.35 to 0.42 of a core without a quota.
The figures are the failed reads of both gateways in %, so 50 is a full collapse. Each row has the same three seeds.

| Variant | 0.24 of a core | 0.4, and a pause of 2 s |
|---|---|---|
| Before | 10, 33, 25 | 17, 18, 16 |
| **A refusal yields the cores for up to 700 ms** | 0.008, **25**, 0 | 0.02, **8.7**, 0.07 |
| Also, timers of copies, hedges and admission allow for the process's own pauses | 0, 26, 0 | 0.3, 8.5, 0.14 |
| Also, a retry within 1 s of its refusal may not queue | 25, 23, 0 | 0.02, 2.0, 0.03 |

The last two are in the commit "Try three ways to keep a starved gateway serving". The first halved the hedges in some runs, but would postpone hedges on any busy machine. **In a later round without a baseline, the chosen variant failed 20 to 28% in all four runs,**
so it moves the threshold and does not remove it. Other trials, mostly once each:

- **A limit of 200 ms** gained nothing (14 against 10): the expiring timers flood the run queue again. **One of 3 s** failed 34, 35, 19 and 1.5% in that later round, and breaks the promise of 1 s.
- **Wrong guess: queue all new requests in the same way,** so that admitted reads go first. With 0.3 of a core it failed 46%, against 0.004%. Cache hits then wait too, and attempts that time out multiply.
- **With one layer of three attempts** there is no collapse, also before: 1.3% failed with 0.24 of a core, and 16% with 0.18.
- **`overload --scale 0.25 --duration 30s`** on five cores is unchanged: a goodput of 135% against 136%, and a slowest refusal of 599 against 808 ms. The refusals' p99 rose from 102 to 231 ms.
- **Edges** share the code. `gateways-edge --scale 0.25 --duration 16s` failed 80% against 91% on two cores, and none against 1.2% on three, where it refused nothing, so that gain is chance.

### What stands in the way

In a lasting shortage, no policy that answers every attempt keeps the goodput, since shedding a read costs 0.8 ms and serving it 0.3. Leaving attempts unanswered costs a new connection for each.
A refusal would have to take under 10 µs, which its two system calls exceed.

**The memory is mostly garbage.** A collapsed gateway with 5,800 connections and a cache of 100 MB had 110 MB of stacks and a heap of 576 MB, after only six collections. The [collector's rule](http-server.md#the-collector) allows four times the scanned
memory, up to the unused `--read-memory`. The runs that recovered had 200 to 260 MiB beyond the cache, against 260 to 475 before. The rule is unchanged, since more collections would take the cycles that such a gateway lacks.
