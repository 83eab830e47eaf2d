# Lasting whole copies

## Problem

[Whole copies](whole-copies.md) halve the CPU time of a small read, but served 0.2% of the fetches of `aged-routed --scale 0.05`, and none after its 25 rotations.
A gateway read none behind a limited link, and sent none there. A copy ended with its slot, and its lease after 24 epochs. Only a read renewed either,
at 20 a second per gateway, so a blob that is read less than daily never had one. A public S3 object's copy had the lease of its private retention reference.

## Design

The holder compares its copies with its index, as the reconciler does for pairs. One check of a blob builds a missing copy and requests a missing, old or unfitting
lease. It covers a moved slot, a lost disk, data of format 1, damage, a new reference and a new key, and replaces the gateways' refresh.

| Content for a new holder | Verdict |
|---|---|
| Copy the file from the source | One request, but a second mechanism for a lost disk and old data, and it loads the links that limit a handover. |
| A gateway reads the slivers and sends the copy | The existing code. The bytes cross a gateway's link twice, without the credits of handover. |
| The holder decodes `f + 1` primary slivers | Chosen. It is repair's full decode: the same bytes as the file, from 22 nodes, beside the 64 pairs that a slot moves per copy. |

| Lasting validity | Verdict |
|---|---|
| List all revocations for good | Grows with the deletions. |
| Renew an old lease that the table confirms ([the sketch](revocation-feed.md#how-far-it-goes)) | The lists would need reservations, and a lost disk, a new key or an overflow would still need a lookup. |
| One lookup per blob | 64 calls per blob and renewal. |
| One lookup per batch of 128 records | Chosen. It needs no old lease and no new argument. 40 million blobs at hourly epochs are 930 leases a second, or 60 index reads a second per node (calculated). |

A gateway holds a call open at each of its nodes, since nodes need no route to gateways today. A node that no gateway has called builds nothing.

## Why no copy outlives its reference

Reads are unchanged: a gateway verifies the bytes against the ID, and accepts a lease only with a valid MAC, a record that is unexpired and visible to the reader, and a
recent table that covers the lease's epoch and does not revoke it. The blocklist is checked before any source. So only the new grant needs an argument.

1. A gateway seals a record for epoch `E` only if the owners of `2f + 1` shards in `E`, each authoritative (I1) and in `E` before and after it read its index,
   hold these very bytes as live, and no higher record or reservation. Shards count only for their owner in the gateway's committee.
2. `f + 1` of them are honest, so the record is genuine, with its true size, expiry and visibility. The holder, which proposed it, is trusted for nothing.
3. Whatever ends the record early was reserved by `2f + 1` shards in the epoch `R` that it names. That quorum shares an honest shard with the lease's, and a
   reservation moves with the index. If `R < E`, that shard would have refused. So `R >= E`, and the revocation ends the lease once a table has it.
4. An expiry needs no revocation, since it is in the sealed record. A failed extension that fewer than `2f + 1` shards hold gets no lease.

An old disk has an old lease, which a table revokes or no longer covers. Its node is not authoritative before it has synced, and is one shard afterwards.
A lying holder can withhold its copies, and cause two batches of lookups a second. A gateway seals with its current key, so the revocation of another one
during a grant changes nothing: the votes were its own.

The simulation's replaying liar now confirms every record, requests leases for all copies that it remembers, and replays them with any that it gets.
So does the fault check's. The mutations `renewal-quorum`, `renewal-owner`, `renewal-reservation` and `renewal-record` each remove a rule of step 1.

## Copy or slivers

At 160 Mbit/s a copy of 200 KB holds one link for 10 ms, and slivers take about 4 ms. A read pays up to 16 ms of link time for the saving, and the holder enforces that, since
only it knows its queue. At 50 Mbit/s the limit is 100 KB. That value follows the target of 20 ms; no other was measured.

- The gateway first added its own outstanding bytes and the holder's last reported queue to the estimate, which are outdated within one copy. They were dropped, without a clean measurement.
- A fixed timeout of 24 ms made busy holders suspects of all gateways. On a saturated machine, 4% of timeouts sent 28% of the fetches to the slivers. The timeout now follows the hedge delay,
  and a later run on such a machine had 1% and 22%.
- Two holders with half a blob each would halve the link time, for a second request. Not built: it helps only on links below about 1 Gbit/s.

## Measured

All runs are single ones on 16 cores of a shared machine with a load average of 25 to 120, so the latencies are upper bounds, and rows are not comparable. `aged-routed --scale 0.05`:

| Build | Rotations | Fetches from a copy | CPU ms per read | Background p99, ms | Steal |
|---|---|---|---|---|---|
| Before | 0; 25 | 0.2%; 0% | 2.07; 1.79 | 42; 27 | 7% |
| Lasting copies, read on limited links | 0; 2 | 77%; 75% | 1.27; 1.26 | 17.5; 23.9 | 5% |
| Final, with a corpus and caches of 27%, which miss 37% of the reads instead of 28% | 25 | 84% | 1.37 | 19.9 | 2% |

`fleet-routed --scale 0.05 --duration 20s` had 63% of copies and 1.55 to 1.89 ms, its handover included, before the final policy. The target of 1 ms is not shown.

At 59557e9, one run of `aged-routed --scale 0.03 --seed 29620 --set settle=0s` on 10 reserved cores met every target. Fresh and after 25 rotations, copies served 95 and 97% of the fetches,
a read took 0.87 and 0.84 ms of CPU time, and p99 was 17.9 and 19.5 ms. The slowest 1% are copies that wait at their holder.
In the last row, one gateway skipped the holder in 17% of its fetches although only two of its copies had timed out. [Suspicions sustained each other](../bugs/bug-5722-suspicions-displace-copies.md).
The changes below were not timed by themselves, and `launch` was not run.

| Further change | Reason |
|---|---|
| A gateway's cached result stays valid by its lease, unless it expires | A hit rechecked 22 nodes every 15 s. |
| A fill's owner reads the copy, and passes on the age of its result | Fills always took the slivers. |
| Streams read copies | A signed S3 request took all but its first stripe from the slivers. |
| Copies may take a tenth of the free space of a node that is over two thirds full | Such a node had none. |

Private reads needed no change. In `peers --work read-small` they already used copies, at 79% of the public rate in one noisy run. Their profile differs by one index lookup, 2.6% of the CPU time.

## Limits

- A copy has one lease, so of several private owners only one reads it.
- A blob that was published or lost a reference reads slivers until the next epoch, and one with an abandoned reservation until its next write.
- A lease can be 15 epochs old. From about 3 million deletions in 24 epochs the lists cover less, and a read then triggers the renewal.
- Every twelfth epoch scanned a partition's index, even if it moved nothing, until [leases lasted an era](epoch-start.md#an-epoch-that-moves-nothing).

## The rules as built

As of `d74b435e`. [The manual](../../docs/internals/whole-copies.md) has the outline.

It does so unless the copy would take over 16 ms longer than the slivers, or over 16 ms of a limited link, as 200 KB do below 100 Mbit/s.
The holder declines if its queue of reads would exceed those 16 ms (up to 32 ms where slivers are slow), or if its own link is under half as fast as needed. Later slivers overtake a copy. A copy that takes three times as long as the slivers, and a hedge delay beyond those 16 ms, is cancelled, and
its holder is [reported](../../docs/internals/read-path.md#choosing-the-source) as late. At least one read per 250 ms takes the slivers, which keeps the comparison current.
`gimbal_copy_reads_total` counts hits and misses.

| Event | Effect |
|---|---|
| An upload is certified | The gateway sends the copy. |
| The holder lacks a copy: after a move, a lost disk, an upgrade or damage | It decodes one from `f + 1` slivers, as handover traffic, once the slot has its pairs. A source serves its copies until then. |
| The blob's references change | The holder requests a lease on the longest public one, or else the longest private one. |
| Every 12 epochs, or 6 hours | It checks all its copies, and renews the leases of 4 epochs or more. |
| The last reference is deleted, or the slot is complete elsewhere | The node removes the copy at once. A source learns of a deletion only by its index sync. |
| The blob expires | The node removes it within 10 minutes. |
| Free space falls below half of the node's stored bytes | Copies may take a tenth of it. Below a third, the node removes all if they take a fifth. So it reports their space as free. |

Each node has one gateway, by rendezvous hashing, which holds a call open for its requests of up to 128 records. The gateway asks every owner about
the whole batch, and seals the records that a quorum confirms. A new lease thus depends on neither the old one nor the holder.

Whatever ends a record early is past the first two generations of its [era](../../docs/internals/protocol.md#the-tombstone-floor), and names the epoch in which it began. A tombstone of format 1 has
no epoch, so a tombstone of the reserved owner `/` precedes it. Each node lists the blobs of such records for the last 24 epochs, and at most since the floor's era.
A gateway or an edge merges these **revocation lists** into one table per partition, and accepts a lease only if all of these hold:

An [edge](../../docs/edge.md) keeps a lease with each cached result. It gets the copy's or, if the round trip is 20 ms or more, one from a lookup
that the miss awaits for at most half a round trip, or half of its remaining time. The revocation of a gateway ends all earlier leases.
