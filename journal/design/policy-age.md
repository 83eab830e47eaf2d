# One age for the policy

**Problem.** A gateway's confirmation of its blocks, tokens and issuers never lapsed, and an edge's lease was renewed by any gateway. A pause, a partition and a hung
disk each let a block or a revocation fail without bound ([7200](../bugs/bug-7200-policy-never-becomes-too-old.md)). The fix of [6400](../bugs/bug-6400-reconnected-gateway-uses-old-policy.md)
accepted any one node's answer for 25 s, which weakened the promise from 10 s to 30 s and left a gateway that was cut off with one node unbounded.

## Design

- `Agent.RenewPolicy(t)` states that the held policy includes every change that was complete at `t`, the time of a *request*. Reads, tokens, each stripe of a running
  response and an upload's commit need an age below 8 s.
- **The nodes** renew it. Every 2 s a gateway asks the witnesses for versions only, on a connection of its own, and stops at `2f + 1` shards. If those do not answer, `f + 1` shards
  of any one partition suffice at the end of the round, unless `f + 1` announce something newer. It asks all nodes only while it lacks `f + 1` witness shards.
- **The leader** renews it once the age reaches 3 s, after a linearizable read of its store, since a resumed leader may be deposed. All gateways share at most four such reads a second.
  Before its recovery it needs the state of `f + 1` shards of a partition, sources included.
- **An edge** adds its gateway's age to that of the sync.
- **A late renewal delays a request** by up to 0.7 s instead of refusing it. The first request that finds the policy too old starts a round, and all share its deadline.
- **`block` and the revocations exit 0** only if every gateway has the policy, or `2f + 1` shards of every partition do. That set intersects every `f + 1` that can renew.
- A newer policy or committee is fetched from one node at a time, with a timeout that doubles.

## Options

| Option | Why not |
|---|---|
| Require `2f + 1` shards | Reads with `f + 1` shards and no controller are promised, and would end. |
| Only the witnesses | A read depends only on its own partition. An end-to-end test covers that with the controllers down. |
| Every heartbeat reply renews | A deposed leader answers polls until it notices. A check per poll reads the whole state, of up to 16 MiB, 100 times a second for 300 gateways. |
| The version in each read's status | Cache hits ask no node. |
| Only a recovered leader renews | Tried. `TestReadsFromASourceOutlastALeaderChangeInAnOutage` failed: one owner and one source serve reads, but are not `f + 1` owners. |
| Ask all nodes only after the controller's contact has lapsed | Tried. The contact outlasts a dead controller by 7 s, and the policy lapsed when the witnesses paused at the same time. |
| A timeout on each pause of a transfer | Tried. Progress shows per frame of 256 KiB, which takes 2.6 s at 0.8 Mbit/s. A node could also send one byte at a time. |
| Both pollers of an edge fetch a large policy | Tried. One kept cancelling and repeating its request, and the leftovers starved the other. One transfer now runs at a time. |

## Cost

- **Messages,** by arithmetic: 32 calls of about 50 bytes a second per gateway with 64 witnesses, instead of 13, and 64 more connections. 300 gateways give a witness 150 calls a second.
  Without `f + 1` witness shards, every node gets that rate, or four times as much while nothing renews the policy. The controller gets no further call while the nodes answer.
- **A gateway that reaches neither a leader nor `f + 1` shards** refuses cache hits and resets running responses after 6 to 8 s, instead of 25 s. So do its edges, which used to go on for 25 s.
- **A policy that takes over 6 s to arrive** interrupts that gateway's or edge's reads until it has: 200,000 new blocks on a link below 10 Mbit/s.
- **`block` exits 1** if a gateway is down while more than `f` shards of a partition are, since it cannot tell that from a partition. The change is stored all the same.
- A hit reads the clock once per check, as before.

On real processes, with 4 nodes, one run each: no read failed at a gateway or its edge while the controllers were paused for 20 s, also together with two nodes, while the edge's disk hung, or
right after a pause of 12 s of either. Cut off together with one node, they served a blocked blob until 5.7 s after the command.

## What cannot be fixed

A gateway that is cut off together with `f + 1` shards sees exactly what it sees when the controllers and all other nodes have crashed, and it must serve reads then. So it keeps its
policy, and the command fails and names it. Once the operator has replaced those shards, so that they are no longer even sources, the command cannot know that they still run.
