# Bug 355: a controller's restart stops all reads in an outage during a handover

**Found by** the model tester `viewer`, with `viewer-leader-change-stops-outage-reads`. A regression of the fix of bug 212.

**Symptom.** With five owners and a source up, 20 of 20 reads got 503 after a change of leader.

**Cause.** A source counts only with a leader's advice. A new leader sent none until it had recovered, which needs `2f + 1` shards.

**Fix.** Such a leader sends gateways provisional advice: its stored epoch, the nodes that are down, and the slots that are neither reported nor saved as finished.
A gateway also omits the slots that an earlier leader has called complete.

**Tests.** `TestReadsFromASourceOutlastALeaderChangeInAnOutage`. `TestUnrecoveredLeaderDoesNotReviveADrainedSource` guards bug 212.

**Cost and limits.** These reads still fail while there is no leader, or only one with a restored state. Finished slots are saved every 30 s. So if the leader and a gateway
both restart on the minority side of a partition, the source of a slot that finished in the last 30 s counts, like that of an unfinished one.
