# The seeded simulation

## Problem

The handover rules were checked only on a small model, without expiry, deletion, pending data, controller recovery or
real disks. The real code needs the same scrutiny, at a cost that allows tens of thousands of runs.

## Design

The real processes run in a `testing/synctest` bubble. The alternative, a single-threaded event loop, would have needed
the product written as callbacks. A seed costs about 0.5 s of CPU, with a flat profile: signature checks and the audits'
opening of disk copies take about a tenth each.

**Checks on internal state, not only on responses.** A false 404 needs several coincidences, whereas the broken rule
behind it shows at once. So the simulation inspects acknowledgements and votes as nodes send them, and audits copies of
the disks reduced to their synced state.

**Exact replay.** `synctest` fixes time but not the runtime's random choices. The `simulate` command patches eight
places in the standard library through a build overlay. Three runs each of seeds 11 to 13 gave byte-identical debug
traces on a loaded machine. Running without garbage collection adds about a quarter in system time. Even adding a timer
for debugging changes the run, since timers draw a random number; adding log lines does not.

**Index sync hides weak rules.** In the first version, random seeds caught neither an early release nor a missing sync
after a restart (0 of 100 each), because missed writes were repaired within seconds. Half of the unrestricted rounds now keep
some nodes behind and some copies stalled, and a vote must include every certificate from before the node's restart.
Together these two changes raised detection to 18 and 36 of 150 seeds.

## Mutations

`simulate 1 100 --mutation NAME` at commit 7dbe7bc:

| Removed rule | Seeds that fail, of 100 | Directed tests that fail |
|---|---|---|
| `fence`: acknowledge a commit of an older epoch | 24 | 1 |
| `segment-fsync`: do not sync pairs | 100 | 23 |
| `commit-fsync`: do not sync the record before the acknowledgement | 75 | 3 |
| `early-release`: delete pairs that the owner did not confirm | 11 | 3 |
| `release-recheck`: run a queued deletion without rechecking the epoch | 3 | 1 |
| `restart-sync`: vote without a sync after a restart | 30 | 1 |
| `sync-quorum`: sync from f + 1 indexes | 0 | 1 |
| `synced-marker`: count a dropped index as empty | 0 | 1 |
| `vote-epoch`: add up votes of different epochs | 0 | 2 |

Three were added later, and measured at other commits:

| Removed rule | Seeds that fail | Directed tests that fail |
|---|---|---|
| `reservation`: acknowledge below a reserved generation | 3 of 300 (0 of 100 before a fault hid commits on one node) | 3 |
| `acceptance`: accept an owner without its report | 4 of 60 | 5 |
| `voter`: make every owner the next voter | 0 of 60 | 0, until `TestOwnerThatHasNotSyncedDoesNotBecomeTheVoter` was written for it |

Three rare ones were measured again before and after the tombstone floor and the new pacing of handover, with `TestRandomFaults` alone:

| Removed rule | Seeds that fail at baaf5187 | At 7fe9fc10 |
|---|---|---|
| `early-release` | 22, 66, 78 and 80 of 1 to 150, and 13 directed tests | The same seeds, and 13 directed tests |
| `reservation`, `pending-pair` | 0 of 200 each | 0 of 200 each |

So those changes cost no coverage. But `early-release` has fallen from 11% to 3% at some earlier time, for a reason that was not looked for.

The rows with no failing seed show that a large number of passing seeds says little about the quorum rules. Those rest on the directed
tests.

## The long run

`simulate 1 20000` at commit 7dbe7bc took 16 minutes on 14 shared cores. No blob was lost, and there was no wrong byte
and no false 404. Two seeds failed:

- Seed 6944 never ended. That is the compaction loop below.
- Seed 16842 refused one read of a saved blob with 503 while a node with exactly `f` shards was paused. That commit has
  the baseline read policy, which waits 500 ms for a silent node and may then ask the same node for another shard. Two
  such waits exceed the gateway's 0.9 s, and the trace fits that. The baseline policy was left unchanged, so the run has
  to be repeated with ranking and hedging.

With ranking, the cache and the link scheduler (bb1e57b), the same seeds again had two failures, 3502 and 9090, both listed
below. After their fixes, all 20,000 pass at 66f013b.

After reservations, salvage and cache fills, each run used new seeds. The failures are in the two lists below.

| Commit | Seeds | Failed | Cause |
|---|---|---|---|
| db3c21d | 12,000 from 100001 | 1 | a check |
| 59f3982 | 20,000 from 200001 | 4 | two bugs, two checks |
| 5ad4845 | 40,000 from 300001 | 1 | a check |
| e53026d | 20,000 from 400001 | 0 | |

## Real power loss

The simulation's disks are a model, so `gimbal up --controllers 3` also ran on three VMs whose disks drop unsynced writes. Three
clients uploaded with `gimbal put` while a rotation started every 2 s, and each VM lost power three times, which stopped all
its processes at once. After each restart, every blob that had a certificate read back with the right SHA-256: 271, 321 and 328
blobs at the end, in epochs 21 to 23. Each cluster was on one machine, and this was a shell loop, not the history checker.

## Bugs found

| Symptom | Cause | Fix |
|---|---|---|
| Acknowledged pairs were missing after a power loss (4 of 2,500 seeds). | The active segment file had been removed. Its descriptor still accepted writes and syncs. | A commit checks that the file exists. |
| A valid token got 401 (8 of 200 seeds). | A gateway with an empty disk had not received the tokens yet. | 503 until the first committee. |
| A node never left its epoch after its data directory was emptied while it ran (directed test). | The membership directory was created only at startup. | It is created again when a write finds it missing. |
| Repair of a 4 MiB blob never finished on a link limited to 32 KB/s (1 of 1,200 seeds). | Each call's timeout assumed the minimum rate for that call alone, so concurrent calls timed out together and restarted. | The timeout allows for all concurrent calls. |
| A run never ended (1 of 20,000 seeds). | Pebble repeats a failed compaction without delay, here one of a corrupt table. In production that occupies a core for as long as reads fail. | The store's compaction scheduler waits 1 s after a failure. |
| Another run never ended (1 of 100 seeds under `go test`). | Pebble's table statistics collector also retries a corrupt table without delay. | Table statistics are off. |
| A read of a saved blob got 503 with one faulty node (1 of 400 seeds, with coalescing). | It joined a fetch from before the write. The trace fits a lookup whose votes were split between "absent" and "live", and "absent" was never requested again; a directed test reproduces that. | An undecided lookup asks every owner again. |
| A node stayed `catching_up` for minutes (seed 3502 of 20,000, with ranking and scheduling). | Symbol repair had no spare shard and waited the whole call timeout, over 8 minutes, for one silent liar. The first guess, a downlink stuck at its minimum rate, was wrong: a log of every call showed the single one. | When no spare is left, it waits 5 s plus four times as long as the other peers took, and then decodes in full. |
| A node exited at its start (seed 9090 of the same run). | It had to replace a corrupt index while the disk was full. | That error is retried like any full disk. |
| A node never released a pair, and was `active` without another (seed 217424 of 20,000). | Its index manifest was damaged after the first record. Pebble took that for a torn write and restarted its sequence numbers, so old entries later won in scans but not in lookups. | The store compares the next sequence number with its tables when it opens. |
| A repair ran at 28 KB/s (seed 201075 of the same run). | Path jitter that began after the connections did kept the downlink near its minimum rate. | See [bandwidth.md](bandwidth.md). |

The link in the repair case had no bottleneck. An early version of the downlink rate controller took 80 ms of jitter for a
queue and fell to its minimum rate.

## Checks that were wrong

- "Each deletion creates at most one tombstone generation." A deletion that races with an upload retries on the next
  generation, which is a valid order of the two. A tombstone now needs a deletion that was running when it became possible.
- An audit stopped a crashed process, which let virtual time pass between the copies of two disks. It now only reads,
  and starts again if time passed while it opened a corrupt index.
- "No honest node is ever quarantined." The controller keeps accusations, and a liar later came to own more than `f`
  shards, which is outside the fault model. The check now excludes that case.
- "No upload fails while at most `f` shards of its partition have failed" (seed 103211, 1 of 12,000). A rotation gave the faulty
  node one shard of the blob's partition and two of the four of partition 0, whose owners are the controller's witnesses. So no
  new owner could be accepted anywhere. That is the price of controllers that survive a rollback, and is now a stated limit. The
  check excuses uploads, and not reads, in exactly that case.
- "No blob is served 60 s after its deletion" (seed 212079, 1 of 20,000). Only one of four nodes was up. It had missed the
  deletion and held two shards, one as a source. The manual states that limit: refusing instead would stop all reads 30 s into
  any outage of more than `f` shards. The check now excuses a read while every node that acknowledged the tombstone is down.
  Seed 316387, the only failure of the next 40,000, was the same, with one of those nodes up for 0.2 s and not yet
  answering. A node now counts as down for 2 s after its start, and tombstones that an upload has superseded do not count.
- The simulated operator did not delete a lost blob if a failed deletion had sent a tombstone (seed 219439). That tombstone
  had removed the pairs on a node with more than `f` shards, and was dropped with its index.

## Independent review

A model that wrote neither the simulation nor the product checked the three corrections above.

| Check | Verdict |
|---|---|
| Tombstones | The correction is right, but it allowed any generation while a deletion ran, and a high tombstone turns off the blob's durability checks. A tombstone must now also be at most one generation above a live record. Seeds 1 to 200 pass. |
| Audit | As strict as before. The assertions are unchanged, and they hold only for disks of one instant. |
| Quarantine | Weaker than the fault model. The exemption adds up every node that ever lied, in every committee, including those before its first lie. It turns the check off for part of 17 of 200 seeds. It was not tightened. |

The exemption covers a real weakness: an accusation lasted until its sender restarts or the leader changes. Nodes that lie
at different times, each within `f`, can therefore add up to a conviction of an honest node. That node is quarantined and
then evicted by an ordinary handover. Accusations now expire after 30 s, and each weighs the shards that its sender owned when it
was made. The exemption is gone: a liar's shards now count as failed until its accusations have expired.

## The runs in detail

As of `d74b435e`. [The manual](../../docs/internals/simulation.md) has the outline.

A seed chooses 4, 7 or 10 shards, 1 to 3 partitions, 4 to 9 nodes and about half of the kinds of fault. It has two
gateways, which may have caches and fill them from each other. A quarter of the clusters start in format 1 and activate
the latest at a random time. In each of two rounds, up to three owners send every kind of request for public and private references,
while rotations and faults happen. `TestEdgeUnderRandomFaults` adds an edge 80 ms away, whose hits rest on leases; it runs 6 seeds by default.
`TestRandomFaultsWithLayouts`, which `simulate` also runs, repeats a seed with blobs that can be lean, and changes the layout among the faults.
`TestRandomFaultsWithFloor` repeats one with the shortest tombstone retention, disks from before it, and liars that offer dropped records.

| Faults | Limit |
|---|---|
| Power loss of one node (also between two writes) or of all; gateway crash; pause; slow uplink; one-way and two-way partition; connection reset; refused, delayed and reordered requests; a commit that reaches a single node, also one whose precondition then ends; failing disk; empty mounts on all nodes | none |
| Controller restart, wipe or rollback; a second leader; wrong clock on the controller or a gateway | none |
| Wiped disk; old disk; corrupt or missing file; lying node; wrong clock on a node, if blobs expire | `f` shards per partition until the cluster converges |

A liar may alter slivers, metadata, records and headers, deny blobs, replay old records, acknowledge or confirm what it does not store,
stay silent, and mislead the controller.

| When | Check |
|---|---|
| Every response | The [rules of the fault check](../../docs/internals/check.md#rules). Since the simulation sees every record, it also decides the races that those leave open, and requires a refusal within 1 s. |
| Every reply of an honest node | No acknowledgement for an epoch behind the fence. A vote includes every certificate from before the node's restart or its index sync. |
| A sample of acknowledgements | The record and the pair survive a power loss at that instant. |
| Always | No node reports a blob as lost, except in format 1, after a write of it failed in format 1, or while all nodes run on empty mounts. |
| Every committee | An epoch has only one. |
| Several times per round | With every disk reduced to its synced state, no stored pair of a live blob is gone, unless its shard has failed. |
| A quarter of the rounds | Faults hit at most `f` shards, and no request may be refused at all, except as the [limits](../../docs/limits.md) allow, such as a 503 `superseded` of a write that overlaps a conflicting one. |
| Before a sixth of the rounds | Any number of nodes are down, cut off or have bad disks. After 30 s, `health` agrees with what clients get. |
| After the temporary faults | Every saved blob is readable while liars still lie and up to `f` shards are down. |
| After all faults | Convergence: every owner has every record and pair, no other node has any pair, and no node that never lied is in quarantine. No damaged pair is left. |
| An eighth of the seeds | After deleting every blob, no segment file remains. |

`simulate 1 --output FILE` keeps the binary. On any machine, `GIMBAL_SIMULATION_SEEDS=N GOGC=off GOMAXPROCS=1 FILE -test.run=TestRandomFaults` then runs seed `N`.

At `ad24ac3`, all of seeds 1300001 to 1320000 passed.
