# The revocation feed

## Problem

Each gateway that read whole copies polled 5,632 slots every 10 s: 880,000 calls a second at 10,000 nodes and 2,000 gateways (calculated).
An edge checked a blob again after 25 s, so a hit on a blob that is rarely read waited for the link.

## Invariant

A table with the check time `T` and the first epoch `M` has every revocation from `M` on that a quorum held at `T` - 30 s. A process serves
a blob under a lease of epoch `E` only if `E >= M`, the table has no revocation of the blob from `E` on, and `T` is under 25 s old.

- From the nodes: one of `f + 1` fresh shards of one epoch is honest, and has every record that a quorum held 30 s ago.
- From another table: `T` and `M` are taken only with every entry that the source had at that moment, and ages add up. Dropping an entry raises `M`.
- A lease shows that nothing higher was reserved in `E`, so whatever ends the record names `E` or later.

No step needs a controller or compares two clocks. Gateways trust each other, as they do for fills.

## Options

Calls are calculated for 10,000 nodes, 2,000 gateways and 800,000 reads a second; the target is 8,000.

| Collection | Calls/s | Verdict |
|---|---|---|
| Every gateway polls | 880,000 | The fallback. |
| One collecting gateway per partition | 51,000 | Every gateway asks 256 others every 10 s. |
| The controller signs one list | 1,900 | Stops without a controller. |
| One gateway collects, with two substitutes | 1,900 | Chosen: 4,400 nodes every 4 to 5 s, and 2,000 gateways every 2 s. Each edge adds 0.5. |

| What keeps an edge's result valid | Verdict |
|---|---|
| A stream of invalidations since the check | Wrong with `f + 1` shards. A failed deletion reaches only one of them, which reports it; the blob is then checked elsewhere; the retry succeeds, and that shard reports nothing new. It needs `2f + 1` streams without a gap, and a restart is a gap. |
| The existing lists, from the epoch of the check | Wrong: a deletion keeps the epoch of its reservation, which may be earlier (`TestFeedGrantsNoLeaseOnceADeletionHasBegun`). |
| The edge rechecks all its blobs in the background | 22 calls per blob every 25 s: 880,000 a second for a million blobs. |
| A lease, as for whole copies | Chosen. It needs nothing new of the nodes, so those of 81d8f49 serve it, and it is state, so nothing is lost in a restart. |

A lease that no copy supplies costs a lookup of all shards. An edge under 20 ms away asks for none, since its recheck costs less. The lookup is part of the miss,
not a second call, so the edge has no queue of pending leases. A gateway of 81d8f49 refuses the call, and the caller then polls the nodes as before.

## Measured

| | |
|---|---|
| One call with 256 partitions, both directions: no deletion; 512; 51,200 (`TestTrafficFollowsTheDeletions`) | 5.1 KB; 12.2 KB; 681 KB |
| Simulation, 80 ms added to each call of the edge: a miss; a hit after a rotation, restarts of both gateways and 2 hours without a controller | one round trip; no call. The test now waits 5 minutes. |
| `gimbal up --gateways 3 --edges 1` on loopback, so with the leases of copies only; once: of 200 blobs read again after 30 s, served without a gateway; until 100 deletions gave 404 | 182; 15 s |

The simulation catches the mutations `feed-age`, `feed-restart`, `feed-overflow`, `feed-stale`, `feed-grant` and `feed-thief`. The first test for `feed-restart` missed it:
a restarted gateway's first reply is empty, which resets the cursors in any case. The test for `feed-thief` found that the rule compared the role's number, not its name.

## How far it goes

- **The lists still overflow** at 2.1 million deletions in 24 epochs, with 256 partitions ([4,096](growth.md#the-revocation-feed)). That shortens leases and leaks nothing: at 13 million a day, hourly epochs leave about 3 hours, and from 50 million there are none.
  A node that loads an overflowed list from its index covers only the latest epochs, since the index is not in order of epochs. A full feed takes about 100 MB per process, and 27 MB on the wire after each change of source (both calculated).
  The limit stays, since four times as much is 400 MB that one lying node can make every process hold, and 2.1 million is a twentieth of Vanterra's blobs. A copy's lease can be 16 epochs old at its
  renewal, so copies begin to miss at about 3.1 million a day (calculated). `gimbal_revocation_feed_fill_ratio` shows the approach.
- **The collector** sends 1,000 replies a second at that size, about 5 MB/s plus 13 bytes per deletion and gateway. Beyond about 10,000 gateways it needs a second level, which the same call allows.
- **When the collector fails,** gateways whose tables reach 10 s before the substitute is current poll the nodes once, at the old cost. If all of the first three fail, that lasts until the controller drops them from the list.
- **A liar** among the collector's shards can end the leases of its partitions for all gateways, where it used to reach a third of them. That costs speed only.
- **A blob that was published, or lost a reference,** has no lease until the next epoch.
- **An edge learns 64 bits of each listed ID, and its partition.** A thief who can enumerate a private blob's possible contents, such as a form letter with a PIN, can so find the real one
  once a reference of it is deleted. Any node can do that for every blob. Fewer bits would not help. A keyed hash would, but every gateway would need its key without a controller, and a new key would end all leases.
- **An edge's own write** ends the leases of 1 in 65,536 other blobs.

Not built: lasting whole copies. The feed cannot list all deletions for good, but a holder can have its leases renewed without any content: it sends them in batches to a gateway, which
seals each with a later epoch if its table confirms it. That needs a proof for a reservation from between the two epochs, which the lists omit, so they would have to include reservations.
Gateways could keep their cached results valid as edges do, by setting `fetch.Config.CheckLease`; their recheck is cheap and keeps `X-Expires-At` current.
