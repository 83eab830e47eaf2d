# Rare failures, and the limits that remain

## Problem

[The check of references](../reviews/reference-check.md) ended with four failing seeds, one phase that failed once in seven runs, and limits in the
manual that no argument supported. Each seed was replayed on the code that failed, most with added print statements. Each product fix below has a
directed test that fails without it, except the bound on restarts, whose test was only run with the fix.

## The seeds

| Seed | Cause | Change |
|---|---|---|
| 613618 | A read lacked one sliver, and asked a silent node for each of its shards in turn, 250 ms each. | A request to a node that is already overdue counts as late at once. |
| 705554 | A source counted a slot as released once it had *offered* every pair. Announced as the next owner, it then reported them as an early copy, and the controller dropped it as a source. | A slot is released when no pair is left. |
| 706550 | A source offered only a blob's longest record. The owner collected the pair when that one was deleted. | It offers every live record. |
| 706833 | An owner's scan skipped blobs while two clocks were ahead. It then neither fetched nor confirmed them. | A refused offer queues the pair. |
| 736805 | The same without a source, so the previous fix was too narrow. | Scans repeat after a clock has gone back. |
| 748178 | A damaged log made an index older than its segments. It listed an erased pair and confirmed it, and the source deleted the only copy of that shard. | An old index reads the first block of each pair when it opens. The time of that is not measured. |
| 745272 | A deleted blob was served from a liar and a stale node. A third had denied it, but its vote took over 200 ms. | The read waits for the vote of every shard that has denied. |
| 785804 | A source called a deleted blob live, as it may for 30 s, but the slivers were gone: 503. | Such a read asks for votes when it retries. |
| 779320 | A failed upload counted as absent only if every holder answered, and not at all from a new epoch until the next retry. | Silent holders count as having a sliver. A new epoch retries at once. |
| 806942 | A source on an empty mount reported that it held nothing, and was dropped. Reads then missed its real disk. | An empty or old store reports every slot of which it is a source. |
| 802005 | Four writes of one reference overtook each other for a minute, since a lookup took 0.5 s and their backoff grew by 20 ms. | The backoff grows with the time so far. The slowest of 480 such writes took 23 s instead of 54 s; the test failed 1 run of 40 before. |
| 902721 | The repair of a large blob waited minutes for a silent liar, although the holders that had failed were back. | It asks those again every 5 s. That was [not its only cause](#a-repair-that-waits-for-a-silent-holder). |

Wrong guesses: 705554 was blamed on a slow uplink, which had no part in it. For 745272 the check looked stricter than the manual, and a wider
exemption was written. A trace of the messages then showed the ignored denial, so the exemption was dropped.

These seeds changed the checks instead:

| Seeds | History | Change |
|---|---|---|
| 739270 | The last step deleted one owner's reference in place of all, because format 2 was active and not yet confirmed. | It waits for the confirmation. |
| 754503, 755453 | A new reference without content committed on some nodes, lost to a deletion, and got 404. | Allowed as for `publish`, if it overlaps another write of that reference and the caller could read the blob. It cannot be certified, since the content may be gone, and 503 would be a refusal without any fault. |
| 792746, 797523 | A gateway that was partitioned together with stale nodes answered HEAD for a deleted reference. | The exemption for that limit covered only nodes that are down. It now covers a partition, but no delay. |
| 805570 | A node acknowledged a pair whose file had been removed, after the check had stopped counting its shard as failed. | Convergence now also requires that every node has noticed its missing files. |
| 807700, 809484 | A failed upload without content got 503: in the 3 s before it was recognised, and while a liar withheld the evidence. | Allowed for a blob that is in that state when the round starts. A saved blob on faulty shards can look the same, so it is now a stated limit. |
| 912707, 914143 | As 792746, with a paused node; as 754503, with an extension. | The same two rules cover them. |

| Sweep | Failures of 20,000 |
|---|---|
| 730001 to 750000 | 4 |
| 750001 to 770000 | 2 |
| 770001 to 790000 | 2 |
| 790001 to 810000 | 7 |
| 900001 to 920000 | 4 |
| 920001 to 940000 | 0 |
| 1000001 to 1020000, on `e9b053d` | 1 |
| From 1020001, stopped after 8,691 | 1 |
| From 1040001, on `753a61a`, stopped after 16,512 | 1 |
| 1060001 to 1080000, on `dfdbf58` | 0 |

On `dfdbf58`, the fault check found no violation in 66,128 requests (seed 3114, 8 minutes), nor in 16,562 during an upgrade from `40aec3d` with `--rollback` (seed 3115).

The fault check's seed 9422 got one 404 for a saved private blob while all 64 shards lied, which the promises allow. A vote with an invalid visible record counted as "absent". It is now ignored.
Fifteen runs of that phase had four such answers before, and none after.

## A repair that waits for a silent holder

Seeds 902721 and 1008086. The first fix asked one recovered holder for each running call. With one silent call and three recovered holders, two
stayed unasked: a success starts no call, and a hedged call is not hedged again. Each hedge now asks at least one.

A request that is never answered also held its repair for minutes, even if the holder would answer the next one. Cancelling all calls after 20 s without a byte
was tried first, and failed `TestSymbolRepairFinishesOnASlowLink`, whose replies come late and at once. The requests are now repeated beside the old ones, within the first timeout.
Both seeds pass on their own commits with the new `gather.go`. That may have shifted their schedules, so the evidence is `TestRepairFinishesAfterItsHoldersRecover`, two of whose three cases failed before.

## A failed upload that was reported as lost

Seed 905050. A node kept one bit for "I got this record without a pair", and cleared it with its first pair. Nodes with several shards each took over one of the
few pairs, so fewer than `f + 1` shards had evidence left.

| Option | Result |
|---|---|
| Keep the bit until the node acknowledges | Every repaired missed write would keep it for good. Not built. |
| Let a new owner inherit the bit | A node that moves to another shard keeps it, so one missed write grows into `f + 1` shards and hides a real loss. Not built; `TestLostBlobIsReportedAfterAnyNumberOfHandovers` has that schedule. |
| **Keep it for each shard** | Chosen. The set is a row beside the entry. An entry without the row means what it did, so format 2 is unchanged. |

Directed schedules then showed three more ways to lose the evidence, none of which a seed had reached:

| Schedule | Change |
|---|---|
| The record spreads just before the new owners sync | A source keeps its index until the owner has attempted every pair, also for an empty slot. It may not know the record yet, so a synced index without a live record is evidence too. |
| A node has a pending pair of one shard and lacks the others | It marks the others. |
| Every node holds some pair, so none calls the blob absent | A vote is split by shard. |

The simulation used to check only that no loss is reported at the end. It now fails on any report, except with format 1, a wrong clock or empty mounts on all nodes.
That found, in 3 of 600 seeds, a node that had missed a deletion and reported the blob as lost. The rule for an index without a live record covers that, but an experiment had left it
disabled, and no test had noticed. With it, all 600 pass. It first required a fresh index, which no node has after a power loss without a quorum (seed 1050070).

A second model's review found that any failed attempt took `f + 1` such shards as proof, although a missed write and a stale source can be that many. The false
proof would have hidden a later loss. It now also needs an attempt that found too few slivers.

The bit had also hidden missed writes from the list of blobs at risk, which assumes that a node holds whatever it does not list. That was found by reading, and has no test.

Evidence can still be false outside the fault model: a source marks blobs that its successor has acknowledged. If more than `f` shards move at once and
more than `2f` are then lost, a blob from that handover gets 404 and is not reported.

## A deletion that did not cancel a failed upload

Seed 1024769. An upload of format 1 failed and left its record on one node. After format 2 was activated, a deletion fell back to the format 1 reference, found none,
and answered 404 without a tombstone for it. The record then spread, and the blob was public. In format 2 that tombstone is now always committed, which costs
a deletion of an unknown blob two more commits.

## One 503 after 1.52 s

The fault check's seed 9422 kept no history, so the request cannot be identified. The figure already excludes pauses of the gateway and of the machine.
A read's 0.8 s start again with each verified stripe, and a silent request is replaced after 0.6 s. So a stripe at 0.72 s explains it, and
promise 3 allows that. This is an inference; the check now prints the size, range and error code of its slowest refusal.

Reading the code found one real escape: a range read that joined a larger fetch had its deadline renewed by stripes that it did not need. Only its own now count.

## An eviction test that failed 6 of 30 runs

The limit of a third was computed from the nodes that still served. When four of nine failed within one review, three were evicted, and otherwise two.
Evicted nodes without a replacement now count. The test stops its nodes 10 s apart, and passed 30 of 30.

## A 404 with f shards silent in a handover

It needs the vote of every new owner. On real processes with idle cores, the last acceptance of an epoch with 12 receivers came after 0.50 s, although a sync took
40 to 90 ms and an acceptance 3 to 12 ms. The rest was deliberate: a start delay of up to 0.33 s, and 0.2 s between batches. The gateway added two delays of its own.
Each exists to save work, and is now skipped only while a quorum depends on it.

The table is from the simulation: 19 shards, 6 silent, 6 moving, a hedge delay of 250 ms as under load, and 20 runs of 20 reads.

| Change, added in this order | Runs with a 503 | Slowest 404, ms |
|---|---|---|
| None | 16 | 738 |
| The lookup starts at the first overdue status if an owner is not ready | 16 | 730 |
| It asks such an owner every 60 ms, where the last try used to be at 620 ms | 0 | 722 |
| No interval between acceptances while a partition lacks its quorum | 0 | 498 |
| A lookup ends the new owner's start delay | 0 | 437 |
| All but the first | 0 | 793 |

The first change looked useless until only one shard moved: 18 runs failed without it, and none with it. The gateway then tries the silent nodes two at a time.

The failure of the real phase did not repeat: beside 24 busy loops on 8 cores, the old and the new code both passed 8 of 8. So the cause is established only in the simulation.
A new owner that must first copy a large index still takes longer than a read may wait. Letting its voter answer for it would end that, but changes invariant I1.

## A new reference during a release

In seed 1211518, an owner confirmed a pair and was then half cut off. It missed a new reference, received the deletion of the old one, and collected its pair. The source had the new record as the owner of another
shard, and still deleted its own pair after the grace period. The certificate did not count that shard, so no blob was at risk, but the pair had to be rebuilt from symbols.

A source now has a pair confirmed again if the blob's records have changed. Skipping such a pair until a later round would be simpler, but a blob that gains a reference every second would then never be released.
So a record that arrives during that second request is not offered, just as one that arrives after the release.

## A power loss during a start that destroyed the index

Seed 1216322 on `d074020` did not converge: node B never released a slot. The release was correct. The slot's owner, E, had lost power while it opened its index, and
then found a marker that named a missing manifest. It set the index aside. E owned 3 of 7 shards of another partition, more than `f`, so by I9 it never voted or confirmed again.

Pebble 2.1.7 creates a manifest, creates its marker and removes the previous marker, and only then syncs the directory. That is safe only if directory changes persist in order,
which POSIX does not promise. It happens at every start and every manifest rotation. The failure was seen only on the simulated disk.

`retryFS.Create` now syncs the directory before and after it creates a marker. The second sync prevents an index without any marker, which the simulated disk
cannot produce, because it never persists an unsynced removal. `TestIndexSurvivesReorderedDirectoryChangesDuringOpen` builds both kinds of crash image at every write of a start.
The time of the two syncs was not measured.

## Limits

**A retired key: removed.** A read takes size, metadata hash and media type from such a record only if `f + 1` shards state the same. Asking every node for its
record in the first request was written and dropped: once any key was retired, every read would miss the nodes' table of public pairs. Now only those blobs pay, with a second round trip.
A write restarts for that key's reservations only in its first four lookups. Honest nodes still refuse a commit below a true one.

**A refused private upload: removed.** A node stores the reservation of a first write only if the reference has no record. One that has missed the record still does, which costs that blob its whole copy.

**Acceptances need partition 0: removed.** A controller may lose its disk, so whoever stores an acceptance must overlap whoever the signer of the next committee hears.

| Option | Result |
|---|---|
| Each partition always stores its own acceptances | A checkpoint would go to every node for every batch. Not built. |
| A committee names both candidates as voters | Another format, and a dead new owner could not be undone. Not built. |
| **The partition's owners store it only while the witnesses do not** | Chosen. No message or file changes. The signer asks only the partitions with an unaccepted owner, which are normally none. |

It had been kept because a failed partition would block the eviction that repairs it. `f + 1` of its shards intersect any quorum, so that happens only once it cannot
serve reads either, and until its nodes are declared lost. That intersection may be one liar, in a partition that is already outside the fault model.
The simulation's exemption now covers only format 1. Without the signer's half, five directed cases fail. A random test with failed partitions passed 200 seeds, but
also 60 with that mutation, and was dropped.

**A snapshot of the last 5 s passes for current: kept.** This is a trade-off, not an impossibility, as long as the identity's disk or a controller remembers. Each
acknowledgement would wait for two more syncs or for a controller, to protect against more than `f` such rollbacks at once. Its cost was not measured.

**A failed upload of format 1 is reported as lost: kept.** Take a blob whose record spread after its pairs were collected, and a certified one whose pairs were all lost.
The previous release leaves the same disks in both cases, and the second must be reported. Upgraded nodes could note the difference before format 2 is active, but a node that is rolled back would
acknowledge without clearing the note, which would then hide a real loss.
