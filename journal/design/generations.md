# Generations after a failed deletion

## Problem

A deletion looked up generation 0 and committed the tombstone 1. If it reached one node and failed, a later upload could
miss that node, see generation 0 and certify it again. The tombstone then spread and deleted a blob whose client held a
newer certificate. The manual listed this as a limit, and the simulation's checker excused it, but it breaks promise 1.

## Options

They were compared by the schedules that break them. Only the last was built.

| Option | Schedule that breaks it |
|---|---|
| Every live commit takes the next even generation | A failed upload leaves 2 on one node, a failed deletion sees it and leaves 3, and a later upload sees 0 and certifies 2. Also, a failed upload with a short `ttl` at 2 shortens the life certified at 0. |
| The same, after writing the record that was seen back to a quorum | Three concurrent uploads, with no deletion: one certifies a long expiry at 4 just after another has read a short one at 4, and commits it at 6. Every repeated upload would also change every index. |
| A deletion first commits a live record that announces it | That record displaces an extension that was certified without seeing it. Giving it no expiry makes a failed deletion keep the blob forever. |
| An extension that meets an unfinished deletion completes it | The announcement may spread only after a certified upload, which is the original bug. |
| Order generations by the wall clock | No quorum rule may depend on a clock. |
| **Reserve the generation on a quorum before signing its first record** | Chosen. |

The first idea fails because the order of records puts the generation before the expiry. Whoever raises the generation
must know every certified expiry below it, and must stop later ones. That is the first phase of Paxos.

Wrong guess: that the reservation could be committed like a record and followed by an ordinary lookup. The two quorums differ,
so the honest node that acknowledged a concurrent extension before the reservation may be missing from the lookup. The
reservation therefore travels in the lookup.

## Cost

A deletion, and an upload after one, take one more round trip with an fsync. Each commit reads one more index key. A blob
that was ever deleted has a second index entry. Keeping the reservation under a derived ID avoided a second record per
entry in the digests, the listing and the disk format.

One case remains. If a deletion and then an extension both fail, the tombstone can delete the pairs before the extension's
record spreads. The blob then answers 503 and is reported as lost, until it is deleted or uploaded again. No client holds a
certificate that this breaks.

## The rules as built

As of `d74b435e`. [The manual](../../docs/internals/protocol.md) has the outline.

For up to 1 MiB, the gateway first assumes that the reference is new, and joins step 1 and any reservation to step 2. It commits if
`2f + 1` shards know of no record and no higher reservation, and otherwise starts again at step 1. A private upload makes that assumption only after
a lookup in which `2f + 1` shards vote and none calls the blob abandoned.

An extension is a commit with a later expiry. A pair is collected when no reference is live or pending, by a node with a fresh
index. A pending mark ends with the reference's record, or after 10 minutes (30 s if no content was sent). A write without content
marks nothing unless the node has a live record that the caller may use. A restart forgets the marks, so it keeps recent pairs for 30 s.

Between steps 1 and 2 the gateway obtains proof that [the client is still waiting](../../docs/http-api.md#abandoned-writes), again after every restart.
Whatever the client sends after a timeout therefore meets the reservation, however long the gateway pauses. A client that names its reservations must also name
the generation whose expiry it raises, unless that is 0 or 1 and so precedes every deletion. Owners merge even a record
that they refuse, so a request that has signed a change ends with its certificate or with 503.

A request that has sent the creation, deletion, publication or new expiry of a reference does not start again above a higher record, whose writer may have seen that effect.
It gets 503 `superseded`, unless both records are tombstones, or the higher one only publishes the reference that it extends, with the earlier expiry.
An addition of a reference whose lookup is older than 1 s repeats it once before it signs.

A *commit lock* prevents both 503s. A write takes it if it starts a generation or may raise an expiry.

1. Just before it signs, the gateway names the record's generation in one more lookup. It starts again if a vote shows a higher one.
   If the first `2f + 1` shards do not all hold their pairs, it waits about 250 ms for the others.
2. An authoritative owner that knows of no higher generation grants the lock, in memory, for its epoch and at most 1 s.
3. Until that commit arrives, the owner delays higher records, also those of an index sync, and its votes on higher reservations. It then acknowledges the commit in spite of those reservations.

The delayed votes return the record, so the next generation builds on it as if it had been certified earlier. Without the lock, step 3 of the reservation applies.

To reduce restarts, a gateway queues its writes that start a generation of one reference, for up to 4 s. A request that names its reservation skips the queue.
A write also waits for each uncommitted reservation that it would overtake: for that reservation's timeout, after at most 3 s for earlier ones. The timeout is 1 s, and doubles
up to 8 s with each reservation that the client has lost. A deletion of all references waits for no reservation.

Deleting all references commits one tombstone in the same numbering. An owner refuses it below any reference's record or reservation,
and refuses a reference below it or its reservation. Reservations are records, so index syncs and handovers carry them. That of a
format 1 reference is a tombstone under an ID derived from the blob's.

That tombstone's metadata hash is a Bloom filter of the references that the reserving quorum has known. A later deletion of a reference outside it gets 404.
