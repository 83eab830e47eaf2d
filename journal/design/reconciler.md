# The reconciler

## Problem

One mechanism has to cover handover, restarts, lost disks, missed writes and scrub, without a false 404 or an early
deletion. The choices below were reasoned before the code existed and then checked by the simulation
([simulation.md](simulation.md)). The alternatives were not built, so they have no numbers.

## One index per partition, not per slot

A node with four shards of a partition would hold, sync and verify every record four times. It keeps one index, one digest
and one synced marker instead. The risk is a marker earned for one shard vouching for another. That is safe because every
sync that sets it has merged a quorum, whichever shard prompted it.

## Authority without incarnations

The first design tied each acceptance to the process that earned it, so that a wiped node could not reuse one. It needed a
per-slot trust set. It was dropped for one rule: a node votes only after a round with `2f + 1` accepted owners in this
process. When all slots move at once, that costs one more round after the acceptances.

## Deletions and reads from f + 1 shards

A read asks too few shards to be sure of meeting a tombstone, and former owners receive no commits. Asking `2f + 1` shards on
every read would double its messages. Instead every holder, former owners included, completes a round every 14 to 22 s (at first 9 to 15) and
marks its replies fresh for 30 s. With the gateway's revalidation that stays within the 60 s limit.

Wrong guess: that rounds could run on a fixed period. All nodes of a cluster start together, so their rounds coincided and
set the steady p99 ([read-policy.md](read-policy.md)). They are jittered now.

## Which records can be dropped

Dropping a tombstone, or an expired record of generation 2, lets an old disk bring back generation 0 without an expiry. No
bound on the age of a disk is assumed, so those stay. An expired record of generation 0 supersedes only records that expired
earlier, so it can go, and it is the common case for blobs with a `ttl`. If nodes dropped it by their own clocks, their digests
would differ and they would copy it back and forth. So the rule also needs the committee's start time, and merges ignore a
record that it would drop.

## Order of repair

Counting a blob's slivers takes a call to every shard, which is the cost of the repair itself. So the order uses what a node
already has: the controller's advice says which slots of a partition are on no healthy node, and a missed write may lack `f`
more. Sorting the queue once a second was rejected: a partition has only its share of the queue, and would wait for the next
sort after each refill. Each batch searches the queue instead, which has about 16,000 entries at most.

## Short epochs and release

A confirmation is void in another epoch, and a source waited 3 s after each one. With epochs of 1 s, it therefore never
released anything. It now waits once and has the same pairs confirmed again just before it deletes them.

## Lost blobs in the status

A pair that cannot be rebuilt used to leave its node `active`, so that one lost blob would not block rotations. But `active`
promises that the node holds all its data. The report now has two sets: release, eviction and `rotate --wait` use "nothing more
can be obtained", and the status uses "nothing is missing". The cost is that a record whose upload failed, and which was hidden
on a dead node until its pairs were collected, keeps its owners `catching_up` until somebody deletes the blob. Nodes cannot tell
it from a certified one.

## Slow sources

Symbol repair can always fill a receiver's downlink, but it makes `2f + 1` peers read their whole pair. So it takes work from a
source only when the source stalls, or when a 2 s trial raises the total throughput by 40%. The trial alone was too slow for
short epochs; comparing reported link rates was added later ([bandwidth.md](bandwidth.md)), and so was a limit on trials
([handover.md](handover.md)). The unit of work is one group and
not one pair, so that a large pair on a slow source can be taken over halfway.

## The rules as built

As of `d74b435e`. [The manual](../../docs/internals/protocol.md) has the outline.

1. From a source, as a *stream*: one slot after another, each in ID order, in calls of up to 1 MiB. A stream commits every 64 MiB, 1,024 pairs
   or 5 s. Up to 8 streams from one source share a window, one for each 3 MiB of it. The window grows to 3 MiB while calls take under 250 ms,
   and further while they queue for under 25 ms.
2. From symbols: `2f + 1` peers each send a small part, together about the size of the pair. This also takes over from a silent source, and from one that is slow and late.
   A *slow* one reports under a third of the usual link rate, sends under an eighth of what the others do for 2 s, or is the only one and mostly silent.
   It is *late* if, at its mean rate, it needs over three quarters of the time until the deadline or of `--slow-source-timeout`; that is judged from a sixteenth of the time on.
   Without that flag, a slow source of a reshuffle in the layout `full` is always late.
   Such a repair reads after all copies, and takes one pair at a time while it needs over 2 s.
3. By a full decode from `f + 1` primary slivers, which are hashed only if the result is wrong. If symbols were wrong, the result identifies who sent them.

A lean pair skips step 2, and its decode is *shared*: the node asks the partition's other owners whether they would rebuild the blob too, claims their pairs, the lowest shard first, and sends each its groups.
An owner waits for such a decoder while a valid group arrives every 30 s, unless a commit needs the pair.

Every pair states its own layout, and any process accepts both, so none has to agree on the policy. A node *converts* the pairs of its slots that differ from its policy, as a compaction
copies them. For a full pair, one symbol from the primary slivers of each of `f + 1` shards gives the secondary slivers.

Pairs without a source are rebuilt in order of closeness to loss: by the number of shards of their partition that no healthy
node is known to hold, plus `f` for a missed write, whose blob may have only `2f + 1` pairs. Pairs for which a commit waits go first.

A pair that cannot be rebuilt is retried with backoff and blocks nothing else. Beyond 65,536 of those, a later scan finds the others. If the holders that are not declared lost
have fewer than `f + 1` slivers, counting one for each shard that does not answer, the fourth or a later attempt reports the pair as lost. It is still
retried. Its node stays `catching_up` and `handover_complete` stays false until the blob is uploaded again, is deleted or
expires, but sources are released and `rotate --wait` returns. A node is also `catching_up` from the moment that it learns of a
missed write.

A write that failed can spread its record after the other nodes have collected their pairs. Each of them then records which of its shards got the
record without a pair, and a new owner takes that over from its source. If `f + 1` shards say so and the blob cannot be rebuilt, it was never
certified. It is *abandoned*: it is not reported as lost, and every shard without a pair calls it absent. A marked shard does so at once if no source
has acknowledged its pair, since it is then in no certificate of the blob. The owner knows that if the slot has no source, if it was authoritative (I1) when the
record arrived, or if every source says that it lacks the pair. It asks each source for its marked blobs, at most 65,536, when an epoch or its process starts.

Another owner may certify the blob later. So a node marks a shard only as its accepted owner, or as its source if the generation was signed before the slot moved.
Each new live record removes all other marks of the blob. Every 10 s, a source also unmarks the shards whose owner holds the pair.

New pairs would revive an abandoned record. So an upload first reserves a tombstone of all references, and commits it if `2f + 1` shards call the blob abandoned
in the same replies. A private upload waits for that quorum while `f + 1` shards deny a public record and at most `f` hold a pair.

A node that holds pairs of a slot that it does not own offers them to the owner, with all their live records. The owner merges the
records and confirms each pair that it holds durably or that is no longer needed. After 3 s the node deletes those; if the epoch
or a blob's records have changed meanwhile, or the owner has committed a record at this source, it first has them confirmed again. It drops
the partition's index when it has no pair left, and the accepted owner of each former slot has attempted all its pairs.
An owner whose disk has failed confirms nothing. Unreadable pairs count as held. An owner accepts no offer from a node outside its committee, whose records could override later deletions.

`gimbal import` offers each pair to its slot's owner, which stores it only under a live record in its own index, verified like a repair. Only an
authoritative owner with a fresh index calls a blob deleted or unknown.

| Evidence | Outcome |
|---|---|
| `f + 1` fresh shards hold such a reference, and one record of it verifies | The read is served, with their earliest expiry and narrowest visibility. |
| `2f + 1` shards hold none (I5), with equal digests of the blob's records, or each without a new record for the audience in a second round | 404 |
| Fewer fresh shards, as when more than `f` are down | The gateway names one reference to every owner. It serves the read unless one shows a higher record within 200 ms. It waits longer for an owner that has denied the blob. `f + 1` shards must call the blob live. A source counts only if `2f + 1` authoritative shards have voted, or a leader has reported its slot as incomplete within 7 s. A leader that has not recovered reports the slots that it does not know to be finished, unless it withholds its committee because too few intact nodes confirm it. |
