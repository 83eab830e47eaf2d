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
