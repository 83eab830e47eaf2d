# Test of the policy's age

A test of [the design](../design/policy-age.md) on real processes, at 69d4a971. Cases that held ran once.

## Found

- [7500](../bugs/bug-7500-returning-policy-undoes-restrictions.md) and [7501](../bugs/bug-7501-slow-node-never-gets-a-large-policy.md), both fixed, and [7503](../bugs/bug-7503-recovery-prefers-a-policy-from-a-fast-clock.md), open.
- A leader of d74b435e that changes the policy drops the revoked issuers, and `issuer add` then revives their tokens. Only a field that this release preserves could carry them. The changelog now says when the refusal begins.

## Held

- No cached read failed at a gateway, or at an edge 300 ms away: with the controllers and then 2 and 4 of 8 nodes paused, in a rotation, with each controller paused in turn, with a gateway that ran 20 ms in every 2.5 s, or on its saturated link of 5 Mbit/s.
- With a clock 10 minutes off at a gateway, an edge or a node, no expired token worked. Valid ones got 503 for at most 0.8 s after a forward step.
- A block and a revocation outlasted old disks of the controller, the gateway, the edge and one node, beside a node that had missed them.
- `TestPowerLossDuringBatchedWritesLosesNothingAcknowledged` is as strict about data as before: it reads once and requires the same statuses. It no longer requires a read within the dial's backoff, which nothing promises.

## A gateway that is cut off with `f + 1` shards

It cannot tell that from a crash of the rest, so the argument stands. `block` still fails after those nodes are evicted and six more epochs have passed, since they remain sources.
After `declare-lost` of the running nodes it exits 0 with a warning, and the gateway serves the blob. That is a choice to trust the declaration: the controller could record those slots, and fail until the gateway returns or is revoked.

## Not tested

Lying nodes, more than 16 nodes, a gateway that restarts from an unwritten disk while it is cut off, and a slow node's upload of its policy to an empty controller.
