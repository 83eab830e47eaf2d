# Proving that an S3 catalog is the current one

Six ways to lose an object (bugs 7000 to 7005) had one cause: absence counted as proof. No row meant a failed write, no ended checkpoint meant a current catalog, and no answer meant a pass.
The options were weighed by reasoning, except where a script is named.

## What `prune` may delete

| Option | Result |
|---|---|
| Keep unknown references only after an unclean start | The promotion of an asynchronous replica restarts no instance. And failed writes come mostly from crashes, so little would be left to delete. |
| Delete what precedes the last checkpoint | A write can begin before a snapshot and commit after it. Later checkpoints of the snapshot pass that sequence too. |
| **Delete nothing: every reference without a row is an orphan** | It needs no state, and is the rule of a restore. The operator decides, with `orphans purge`. |

`prune` still ends grants without a public row, since that loses no content. It ends any other public reference only after the row has a new private one.

## Copies with different IDs

A catalog of 81d8f49 gets its ID when it is opened, so two dumps get two. The first checkpoint was named after the oldest bucket, which a later dump may lack.

| Option | Result |
|---|---|
| List the cluster at the first start | It is exact, but writes would stop for a whole listing during each upgrade. |
| List the references of the records' shared blob | That needs `--allow-delete-all`, which a service token lacks. |
| **Give each identifying record a blob whose content has no catalog ID** | A catalog that has never served reads one blob for each of its buckets and keys. If one exists, a copy has served. |

An instance replaces its first checkpoint before it stores those records, so it never takes its own for a copy's. A restore marks its first checkpoint with the era -2, which d74b435e reads as -1.
d74b435e stored the records on the shared blob. A copy that only it has served is found by its first checkpoint ([bug 7523](../bugs/bug-7523-s3-dump-beside-previous-release.md)).

Of two copies, the first to serve or write still wins, and that may be a trial: nothing in either says which one the operator means. The other exits, and `finish-restore` makes it current again.
That now loses no content, because the trial's `prune` deletes none.

## A check without an answer

Waiting for a certificate would keep every instance from starting while the cluster refuses writes. A read needs fewer shards. The blob of a later checkpoint has one reference, so a successful read shows that it is live,
unless it comes from a gateway's cache ([bug 7527](../bugs/bug-7527-s3-cache-confirms-outdated-catalog.md)). The blob of a first checkpoint also has its usage record, so there only a 404 decides.

**A wrong guess:** that a 404 needs as few shards as a read. It needs `2f + 1`, so a catalog that has never served cannot be confirmed with two of four nodes down. `upgrade-refused-withdrawal-stays-public` starts
exactly such a catalog, and every request now gets 503. A copy of the script stops the nodes after the start instead. For the same reason, an instance replaces its first checkpoint at once, not at its first write.

## Markers

A snapshot cannot end a grant that it lacks, so each grant must first outdate all earlier copies. That needs a change in the cluster that a copy finds without a listing.

| Option | Result |
|---|---|
| Replace the checkpoint | It served publications ([bug 7525](../bugs/bug-7525-s3-snapshot-lacks-publication.md)), but takes an upload, which a full cluster refuses (7983), and was too slow for public uploads (7941). |
| A counter in the expiry of one reference | It would outlast the retention, but the API sets only a relative lifetime. |
| A live reference for each step | Each needs a stored blob and a later deletion, and one blob would collect all those tombstones. |
| **A tombstone of a reference that never existed** | One write, which a full cluster accepts. The name is that of the checkpoint and a counter in the catalog. It is forgotten after the retention, but any running instance ends the checkpoint within 10 s. Without one, [a listing decides](../bugs/bug-8370-s3-snapshot-outlasts-its-marker.md). |

One tombstone made every grant depend on one partition ([bug 8561](../bugs/bug-8561-s3-failed-partition-stops-public-uploads.md)).

| Option | Result |
|---|---|
| Keep all markers in one partition | Its failure still stops all grants, and it collects all tombstones, which costs it its whole copies. |
| End any one of several markers | A check would need all of them, so an instance could not write after a start beside any of their partitions. |
| Only choose the next marker by a lookup | The marker at the start of the outage is in a failed partition as often as any blob. |
| **That choice, and a majority of three replicas** | No single partition matters. Without the choice, the markers advance until two replicas have failed. |

## What remains

- **A copy that lacks only the last 10 s before a crash is accepted.** Deleting a private object changes nothing in the cluster for 48 hours, so the cluster is the same whether or not the copy lacks that deletion.
  No check can tell the two apart unless each write also waits for a record in the cluster. That was not built: writes would wait for a second commit, and a private deletion would fail while the cluster does.
  A withdrawal does leave a tombstone, so reads by key now follow it ([bug 7013](../bugs/bug-7013-s3-nearly-current-catalog-serves-withdrawn-object.md)). So does the outbox ([bug 7521](../bugs/bug-7521-s3-snapshot-repeats-publication.md)).
  Each grant ends the marker first.
- **A deletion that 81d8f49 had only queued** is in no record but the lost catalog, so a restore finds the cluster as if it had never happened.
- **An object that 81d8f49 wrote after the backup** has a name without a catalog ID. The cluster is the same if another catalog of that release wrote it, and ending it would then delete a live object.
