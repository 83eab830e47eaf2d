# Bug 5081: a replacement skipped draining nodes, or reshuffled every node

- **Found by** a model tester. Seconds after 16 standby nodes restarted on wiped disks, `rotate --fraction 1 --wait` replaced 1 of 16 nodes and gave no warning. A later run replaced 13.
  During an unfinished handover, the same command found no standby node and reshuffled every slot.
- **Cause.** A wiped former owner claims its former slots until it has synced, so it is draining again, and the planner takes only nodes that no slot needs.
  A shortfall was reported only below 75%, without a remainder, and with a reason that the planner's own test did not always produce.
- **Fix.** An operator's replacement leaves the share of draining nodes to its remainder, which a scheduled rotation does not displace. The planner returns the share for which no node is expected,
  and any such share is reported. `ineligible_reason` and the summary use one function. A rotation also waits up to 4 s for a running standby node to open its store.
- **Rejected.** Delaying the epoch until the nodes have drained: `rotate` must start one during an unfinished handover.
- **Tests.** `TestReplacementAwaitsDrainingNodes`, `TestReplacementReportsTheNodesThatItLacks` and `TestRotationWaitsForAStandbyNodeToOpenItsStore`.

## With delegated misses

The full size now keeps its limit on three seeds, with ratios of [1.55 to 2.5](../design/delegated-misses.md#result). The bug stays open for slower links: the expected failure, at a quarter of the size, had 3.2 (p99 49 ms) in one run on a shared machine.
