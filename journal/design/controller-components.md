# The components of a term

## Problem

`control.term` had 160 methods and 50 fields in 39 files. Any method could use any field, and only a comment said which goroutine or lock owned it.

## Design

| Layer | Types | May use |
|---|---|---|
| No I/O | `clusterView` (snapshot and sessions); on it `replication`, `recovery`, `counterTracker` and `epochPlanner` | The view's mutex |
| No sessions | `stateEditor` | The cluster key and the clock |
| The store's only writer | `leaderState` | The layers above |
| One job each | `epochStarter`, `rotationScheduler`, `memberReviewer`, `acceptanceGranter`, `formatUpgrader`, `routingPublisher`, `prober`, `heartbeatHandler`, `changeQueue`, `changeGuard`, `policyWriter`, `statusBuilder` | `leaderState`, and the components that are their fields |
| Wiring | `term`, with two methods | Everything |

The dependencies have no cycle. The one that existed, in which a round of probes reset the publisher's rate limit, became a comparison in the publisher.

## Rejected

- A mutex for each component. A quorum is counted over the sessions and the snapshot at one instant, so they need one lock.
- A package for each component. They share `snapshot` and `session`, most of whose fields would have to be exported.
- Recovery as a state machine with messages in and out, like etcd's raft. `recovery` only decides; `leaderState` commits. Going further changes when each check runs, in the code with the most past bugs.

## Names

| Before | Now |
|---|---|
| `Advice` | `RoutingState` |
| witness | checkpoint replica; the manual and the JSON fields keep "witness" |
| seed, founder, survey in `etcdstore` | `stateSnapshot`, `bootstrapMember`, `memberStatuses` |
| survey of probes | `OwnerRound` |
| `AccuseNode`, `Accusation` | `ReportFaultyNode`, `FaultReport` |
