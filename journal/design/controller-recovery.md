# Recovering a controller that cannot trust its disk

## Problem

A controller must never sign two committees for one epoch, roll an epoch back, or forget an acceptance that it sent. The
last is the subtle one. If E was accepted for a slot that A owned, and the next committee still names A as the voter, a later
index sync reads A's stale index, and a saved blob can answer 404.

etcd gives all three only while its disks never forget. A data directory that was emptied is easy to notice. One that was
copied back from a snapshot looks like a clean restart. So every new leader has to assume that it may be behind.

## Options

These were compared by the schedules that break them. Only the last was built.

| Option | Why not |
|---|---|
| Collect from the nodes only after an explicit restore or an empty store | Misses a silent rollback. |
| Every leader collects each node's own acceptance, from a quorum | The one node that holds an acceptance may be outside the quorum. Its shard then acts like a liar after the node is back, on top of the `f` allowed. |
| Every leader collects from all nodes | Safe, but one dead node blocks every epoch after any restart, including the epoch that would evict it. |
| Store a revision number on a quorum; ask all nodes only when it shows a rollback | Safe, and clean restarts are fast. But after a wipe one dead node still blocks epochs until an operator declares it lost, and after a reshuffle nearly every node has an acceptance. |
| **Store the state itself on a quorum before acting on it** | Chosen. |

The state is small without the committee, which nodes hold anyway: a set of partitions for each accepted node, and the
pending requests. Once the revision number had to make the round trip, sending the content with it cost little more.

## Design

- A *checkpoint* is the signed state with a revision. It goes to etcd, then to the *witnesses*: the owners of partition 0,
  with a vote per shard. That is at most `n` nodes in a cluster of any size. The signature keeps a lying node from inventing a
  revision or an epoch.
- An acceptance is sent only when a quorum stores a checkpoint that has it. The next batch waits for that, which is also
  what batches the etcd writes.
- An epoch number is reserved in a checkpoint, and signed only when a quorum stores it. A leader that finds a reservation
  without its committee skips the number and starts the next at once. Witnesses refuse a forwarded committee with a skipped
  number. A clean restart finds no reservation and continues with epoch + 1.
- The first checkpoint of an epoch also waits until a quorum of the *previous* witnesses has the new committee. A leader
  rolled back by many epochs therefore finds a chain of newer committees, even if all witnesses have changed.
- Merging takes the union of acceptances and the highest reservation, so the order and age of its inputs do not matter.
  Restoring a backup is the same merge, and needs no downtime.
- An empty node does not count towards the quorum, and a leader hands no committee to nodes before it has recovered.
  Otherwise former witnesses, wiped as standby nodes, would confirm an old backup or found a new cluster.

### Past f failures

A quorum of `2f + 1` would stop eviction exactly when it is needed. The first version let a majority suffice after a wait: 1 s
for a checkpoint, 8 s for recovery. That broke the guarantee in three ways, which are now tests:

| Schedule | Result | Now |
|---|---|---|
| The controller and a few witnesses are rolled back, and it reaches only them and those that missed the last epoch | Epoch 2 is signed twice | Recovery needs `2f + 1` intact witnesses or every member, however long that takes |
| The first witnesses are wiped as standby nodes, which is no failure, and a wiped controller reaches only them for 8 s | A second epoch 1 | The same. "Intact" also used to mean "has a committee", which a stale gateway can forward; it now means "has a checkpoint" |
| A third of the witnesses take more than 1 s to store a checkpoint | Only a majority has it, though nothing is down | A majority suffices only while more than `f` shards are down |

Requiring `2f + 1` for every checkpoint was rejected, because no node could then be evicted past `f` failures. Keeping majority
checkpoints and making recovery safe against them takes 53 of 64 shards, so 12 dead shards would block every new leader.

The price is that a leader elected while more than `f` shards are down starts no epoch until they return or are declared
lost, and that the first epoch waits for every node. The longer test also showed that a leader evicted the slowest node to
reconnect after a long stall; silence during a stall no longer counts.

### etcd's own membership

Raft does not allow a member to return with a shorter log, and the member cannot tell that it has one. etcd then panics at
the leader's first heartbeat. The state is under a megabyte, so any controller that starts while the others have a leader
discards its log and copies theirs. Two ways to get it back in were built, and tested on real processes that were killed,
paused, wiped and rolled back at random, one to all at a time, with a rotation after each round.

| Option | Result |
|---|---|
| Remove the member and add a new one, as etcd's manual does for a failed member | Both runs with 3 controllers stopped for good, in rounds 10 and 12. A leader that had just lost its majority removed a member whose log was needed. With that fixed, etcd panicked with `failed to update; member unknown`, probably on a proposal from a restored disk with an obsolete member ID. |
| **Keep the membership fixed, and have the leader hand over to a follower first** | Three runs of about 50 rounds (3, 3 and 5 controllers) all recovered unaided, with no panic. |

The handover proves that a majority without the returning member holds every entry, and it resets what the leader believes
of that member's log. It costs one change of leader for each controller start.

If no election can succeed for 10 s, because a majority is empty or all are reachable and still disagree, all members
discard their logs and the nodes supply the state. That took 14 to 17 s; other rounds without a pause took under 5 s. Each
such *generation* has a random cluster token, so that a disk from an earlier one cannot talk to it.

A majority that was rolled back within one generation made etcd panic. No member resumes its log any more; see
[bug 308](../bugs/bug-308-rolled-back-majority-panics.md).

## What testing found

- **A wrong guess: collecting once per leader is enough.** It is, while one compare-and-swap orders all leaders. A restored
  copy running beside the original has its own store. It overwrote the witnesses' checkpoints unread, and signed epoch 2 a
  second time. Random schedules with two leaders did not find it in 200 seeds, because the first leader's committee reached
  the nodes too soon; `TestRivalLeadersNeverShareAnEpoch` withholds it and fails on the old code. Now a leader reads any
  checkpoint that it has not seen before it replaces it, and reservations carry a random ID.
- `TestRandomRollbacks` restores random earlier disks while epochs turn and two nodes are cut off. Its first checker required
  the voter to be the owner whose acceptance was last *sent*, and failed 2 of 1,500 seeds. That rule is too strong: a later
  owner whose acceptance was stored but not yet sent is a valid voter. The checker now allows exactly that. With it 3,000 seeds
  pass. Without the merge of acceptances 116 of 200 seeds fail. Without the skipping of reserved numbers none does, because the
  window is a few milliseconds; `TestSignedButUndeliveredEpochIsSkipped` covers that.
- The 8 s grace period first counted from the start of the leader. Nodes that boot long after the controller then got none, so
  it now counts from the moment that a majority has answered.

## Cost

With 1,000 node agents and 200 gateway agents in one process with the controller, over loopback TLS, on 11 AMD EPYC cores
(`go test ./internal/control -run '^$' -bench LargeCluster -benchtime 1x -count 3`):

| Measure | Result |
|---|---|
| Idle CPU of the controller and all agents together | 8 to 9% of a core |
| Idle traffic from the controller | 44 bytes/s per agent |
| A rotation with no data, until every node is complete | 1.0 to 2.6 s |
| Traffic from the controller in that time | 53 to 77 KB per agent |

In that benchmark's profile, 44% of the CPU time
is the agents parsing the committee; the witness rounds do not show.

## Independent review

A model that wrote neither the controller nor its tests checked the relaxed rule of `TestRandomRollbacks`.

**The relaxation hides no violation.** An acceptance is stored only for a sync that its owner reported in that epoch, so a
later owner with a stored acceptance has every earlier certified record. Sending the acceptance adds nothing to its index.
The two original failures were not replayed, since a seed does not fix the message delays. The case itself is common: with
every slot checked, 125 of 1,500 seeds had a voter whose acceptance was stored but not sent.

**The checker had three other gaps, now closed.**

- It checked only the slots accepted in the latest epoch with any acceptance. It now checks every slot.
- An owner that is also the voter acknowledges commits without an acceptance. It now counts as accepted once that committee
  has been sent, so a rollback to the previous voter fails.
- An acceptance that was sent after a later committee had been signed was never compared with that committee.

The stricter checker passes 1,500 seeds. Without the merge of acceptances, it and the old one both fail 60 of 100.

## The rules as built

As of `d74b435e`. [The manual](../../docs/internals/protocol.md) has the outline.

| Step | Needs |
|---|---|
| Send an acceptance, or sign a committee | `2f + 1` witnesses that store the checkpoint with that acceptance or the reserved epoch number. In a new epoch, `2f + 1` previous witnesses must also have its committee. |
| The same, while more than `f` witnesses are down or cannot write | A majority, so that dead nodes can be evicted. |
| Send an acceptance while the witnesses do not answer (from format 2 on) | `2f + 1` owners of its own partition that store the checkpoint, and whose predecessors have the committee. The leader need not have recovered, but must know of no other leader's reservation. |
| Sign a committee, in addition | `2f + 1` owners that store the reservation, in each partition with an unaccepted owner, or in all if a number is skipped. `f + 1` suffice where more than `f` are down. |
| Act as a new leader otherwise | The state of `2f + 1` witnesses that hold a checkpoint, or else of every member. No timeout lowers this. |

With at most `f` failed shards, the first and last quorums share an honest, intact node. A new leader therefore finds every
witnessed acceptance, and skips an epoch number that may have been signed. It finds the others before it signs, since it reads a node's checkpoint before replacing it.
A wiped node holds no checkpoint, so former witnesses that
were wiped as standby nodes cannot confirm an old state. For the same reason the first epoch waits for every member.
The [list of admins](../../docs/operations.md#admins) is in the checkpoint, with a copy in the policy. A leader merges every list that it sees: for each name,
the latest enrollment wins, and at equal epochs its revocation.

Raft assumes that no log is rolled back, so with several controllers none resumes its stored etcd log. If the others have a leader, a starting controller
has it hand over to a follower, and copies the log. Otherwise it reduces its log to a *state snapshot*: the last state, with its log position, in the file `etcd.seed`.
A majority of such controllers bootstraps an etcd cluster with a new ID, whose first leader stores the snapshot with the highest position. A controller that was
paused or cut off meanwhile cannot exchange Raft messages with that cluster, and joins it like a starting one.

A controller with a hung disk or without outgoing connections answers the others, but never reduces its log. The majority waits 10 s for it, or 30 s if
no majority has a snapshot, and then bootstraps the cluster without it. The first controller in `--peer` order bootstraps it, and that role passes to the next one every 10 s.
