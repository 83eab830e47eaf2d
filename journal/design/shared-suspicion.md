# Gateways report late nodes to each other

## Problem

Each gateway found each slow or dead node by a hedged read of its own. On the full fleet that is 120 times 67 reads, 0.8% of a launch's first 20 s, so the hedge
delay set the p99 ([scale](../benchmarks/scale.md)). Whole copies make it worse: a read then asks one node instead of 22, so a gateway needs 22 times as long to meet a given node.

## Options

- **Through the controller's heartbeats.** Not built. A gateway of the fleet asks each node about four times a second, so nearly all of them have met the node before a heartbeat and its reply have passed.
- **Nodes report their link rate, and gateways believe it.** [Tried earlier](read-policy.md), without a gain. A paused node reports nothing.
- **Share the estimates.** Not built: a gateway that is short of CPU time or has a slow link would spread its own fault.
- **Share only a suspicion.** Chosen. The gateway that hedges a straggler sends the node's ID to the others, over the connections of fills. They add one hedge delay to
  the node's estimate, so the existing probe measures it, and the first transfer that starts after the report and completes ends the suspicion. No gateway acts on another's measurement for longer than that.

Only stragglers are reported, since the other five sixths of their fetch show that the delay is not the gateway's own. A node that is already suspected is not reported again.
A report costs a message per gateway, so unlimited reports would grow with the square of the gateways exactly when cores are short. Each gateway therefore has its share of a rate for the
cluster: 5% of the nodes per second, after a burst of 8. At 1,000 nodes a gateway receives at most 50 a second, whatever the number of gateways.

## In the model

    go test ./internal/gateway/download -run 'Model$' -v -model.nodes 200 -model.gateways 60 -model.mbit 160 -model.load 0.15 \
      -model.median 200000 -model.duration 5s -model.fault link -model.share=false

Each gateway then asks each node about as often as on the fleet. One run each, seed 1; 5% of the nodes become faulty at the start.

| Fault | Alone: p99, p99.9 in ms | With reports | Requests per read |
|---|---|---|---|
| None | 4.7, 6.4 | 4.8, 6.3 | 23.1 and 23.1 |
| A tenth of the link rate | 9.7, 16.9 | **4.9, 9.2** | 23.3 and 23.3 |
| Paused for 450 of every 500 ms | 9.8, 16.3 | **5.1, 9.5** | 23.2 and 23.1 |

The ratio falls from 2.1 to under 1.1. The model has no CPU time, so it does not show what the messages cost.

With a crowd that overloads the links, healthy nodes are late too, so wrong reports were expected to hurt. They did not
(`-model.gateways 8 -model.crowd 1 -model.median 200000 -model.load 0.35 -model.duration 3s`, seeds 1 to 4, after [bug 5722](../bugs/bug-5722-suspicions-displace-copies.md) made probes immediate):

| Reports | p99, ms |
|---|---|
| None | 244, 336, 231, 287 |
| Burst of 2 | 223, 300, 197, 277 |
| Burst of 8 (chosen) | 228, 275, 189, 247 |

The gain on real processes is not measured. A fetch of fewer than six requests has no straggler, so small clusters send no reports.
