# Restoring, pruning and backing up the S3 catalog

The restore of 81d8f49 was a check in the background that guessed a catalog's lost references from their numbers. It had nine open bugs (178, 264, 286, 289, 293, 3044,
4015 to 4017), and each fix caused the next. It is replaced by an offline comparison with one complete listing of the cluster. The options below were weighed by reasoning, unless a figure is given.

## The listing

| Option | Result |
|---|---|
| `gimbal-s3` calls the nodes | Its machines need an admin certificate and a route to every node. |
| The operator pipes `gimbal list` into it | Nothing proves that the listing is complete, or that it followed the revocation. |
| **A gateway lists, for a service token** | No new credential or route, and the same call finds the backups. A gateway holds one partition's index in memory, so it serves one page at a time. |

The listing also shows a reference that some nodes hold and others have a tombstone of, as not live. That deletion may have failed, so the restore repeats it.
It is kept in an unlinked SQLite file. A table in the catalog would send 80 million rows through PostgreSQL's replication at each prune.

On a heavily loaded machine, in single runs: `BenchmarkPrune` compared 200,000 public objects in 8 s. On a default `gimbal up`, `prune` of 5,300 public objects took 1.7 s, and a restore that
tombstoned 5,000 grants 31 s. No large cluster was listed; a gateway verifies one partition's signatures at a time, on one core.

## Departures from the modelled rules

- **A row without a live retention reference gets a new one if its owner has any other live reference of S3 to the blob.** The model drops it. That would delete an object whose
  bytes were uploaded again more than `--retention` ago, since the restore also releases the newer reference. The same rule covers every row of 81d8f49 whose ACL changed after the backup.
- **The old tokens are found in the cluster.** A backup knows only the token of its own time, so a trial restore would pass its check after any rotation. Each instance instead stores the
  fingerprint of its token as a reference, and `GET /v1/token` tells which service tokens are unrevoked.
- **`prune` raises the minimum to a time,** `--min-age` ago, not to the sequence of its previous run. Sequences are times, so it needs no state, and the first run has an effect.
- **Each page of a scan is read in a transaction that waits for the replicas.** Otherwise a failover could bring back a row whose reference `prune` has just found unnamed.

## Backups of 81d8f49

They have no catalog ID, and get a new one when they are opened, so the grants of the lost interval would seem to be another catalog's. The time of the schema's creation could
collide between two catalogs, and one would then release the other's objects. Each instance instead records its oldest bucket ID and its oldest access key, both random. A backup that
shares any bucket or key with the later catalog has one of those two. A name of 81d8f49 is attributed only by its random part, so what that release wrote after the backup is counted and left alone.

## Recognising an outdated copy

A dump or a snapshot has no mark, so it served withdrawn objects, and its `prune` released newer ones ([bug 5263](../bugs/bug-5263-outdated-catalog-serves.md)). These options were reasoned, not measured.

| Option | Result |
|---|---|
| Look for a sequence above the catalog's last one | Each start would list the cluster. A failed write has such a sequence too, and the copy's first write hides the gap. |
| The database's identity, such as its timeline or inode | A failover or a moved file changes it too, and a snapshot does not. |
| A record for each write | It is exact, but a private upload would need two commits. |
| **A checkpoint that is replaced every 10 s while the catalog changes** | One request checks it, and its tombstone is permanent, so later writes hide nothing. It costs up to 8,640 tombstones a day for each instance, and misses the last 10 s before a crash. |

The tombstone goes through the outbox, in the transaction that replaces the name, so neither a crash nor a failover leaves a current catalog with an ended checkpoint. Of two copies that both serve,
the first to write wins. That may be a trial, which is why `prune` is still not automatic; `finish-restore` then makes the other current again.

## The backup in the cluster

- **Expiry by count, not by TTL.** With a TTL, a catalog that is switched off for long enough has no backup left. The catalog lists the parts of its backups, and a restore adopts those that it lacks.
- **`serve` refuses to start without a key.** A key generated beside the catalog is lost with it. One derived from the service token is lost at the revocation that a restore requires.
- **A backup at each stop.** Without it, a trial that wrote 5,000 objects and stopped had none of them in a backup.
- **A wrong guess:** age detects truncation, but zstd takes `io.ErrUnexpectedEOF` before its first frame for an empty input. A test that truncates at every byte found it.

## Tests that were replaced

`s3_restore_fault_test.go` and `s3_lost_reference_test.go` tested numbered references and the check in the background. Their promises are in `s3_restore_test.go`: no object is lost, no
withdrawal is undone, a deletion or withdrawal after the restore holds by ID, a proxy's 404 proves nothing, and no deleted access key returns. Two outcomes have changed by design. An object that was published
after the backup is no longer public by ID, and the blob of one that was written after it is kept privately, as an orphan ([bug 5260](../bugs/bug-5260-restore-deletes-newer-objects.md)).

| Script | Test |
|---|---|
| `s3-restore-after-acl-change`, `s3-restore-deletes-acknowledged` | `TestS3RestoreKeepsAnObjectPublicOnlyIfItHasStayedSo` |
| `service-s3-restore-revives-key` | `TestS3RestoreSurvivesAFaultyLinkAndRevivesNoDeletedKey` |
