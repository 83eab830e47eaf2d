# S3: retention references and single-use grants

## The problem

At 81d8f49 an object had one reference, whose visibility was also in its row. A change of the ACL replaced the reference in four steps, a restore
searched for numbered successors, and a lease covered a killed publication. Each fix added a case: 16 of the 63 open bugs were of this kind.
[docs/internals/s3.md](../../docs/internals/s3.md) has the rules that replace all of it. They were model-checked before they were built.

## Weaker rules

Each of these was applied to the code, and run with the model test's default seeds.

| Weaker rule | Failing seeds of 12 | Why |
|---|---|---|
| Never follow up a 428 | 10 | After `delete --all` even an unused name gets one, so those bytes can never be published again. |
| Always follow it up | 3 | A stalled add revives the grant after an acknowledged withdrawal. |
| Execute only a write's own tombstones | 12 | A withdrawal commits and crashes, and a deletion is acknowledged while the grant lives. |
| A repeated publication executes only tombstones | 10 | It gets 200, and the ID 404. |
| Always use a new grant | 12 | Uploading the same bytes again interrupts reads by ID. |
| Ignore the minimum | 8 | A write commits a reference that `prune` has queued. |
| Discard a failed write's reference without reading the row | 9 | The commit had succeeded. No seed failed until the test also compared the garbage with the rows. |
| A restore only queues its tombstones | 6 | A grant of the lost interval outlives an acknowledged deletion. |

The rules as built pass 400 seeds, with 13,651 acknowledged writes, 1,763 restores and 358 stopped follow-ups. The test loses a commit only before anyone has
seen it. `TestOutboxAndGarbageNeedTheReplica` checks on PostgreSQL that nothing acts on one that a failover could lose.

## Decisions beyond the model

| Question | Options | Choice |
|---|---|---|
| The sequence | A counter needs a write at each arrival. On SQLite that queues behind the commits, in random order, which is the order that it should record. | The catalog's clock, raised above the last commit and the minimum. It is one read. A clock that steps back only makes overlapping writes of two instances tie. |
| Dates | Compared exactly, they refused sequential writes of one client in six tests. The AWS SDK for Go shifts its clock by each response's `Date`, which fasthttp refreshes once a second, so its dates step back. | Only a difference above 5 s counts. |
| Deletion markers | Kept until `prune`, they grow for ever where nobody runs it. | After a week the collector raises the minimum past them, and deletes them. |
| Migration | Stopping until 40 million public objects have a second reference takes days. | In the background. Only a withdrawal waits for its own object. A deleted legacy object gets no retention period, as before. |
| Old instances | Letting them write needs triggers, and their ACL change would derive `s3/CATALOG/1` from every new name, so that equal objects share a reference. | Their writes fail, and their reads work. Only `serve` migrates, after a gateway has accepted its token, so a new `key list` or `backup` stops nobody. |
| The migrated reference's name | With a random name, `prune` can queue it between its add and its commit. | Derived from the old name. |
| DeleteBucket | Executing the entries after the commit leaves none for a retry, which gets 404, or for a new bucket of that name. | It commits only when the bucket has no entry. |
| A skipped write in a public bucket | An upload without an ACL now keeps the replaced object's privacy, so it depends on the write before it. | An earlier write is skipped only if it would have left the same privacy, and otherwise gets 503. |
| Publishing a blocked object | The add would fail after the commit. | A HEAD first. Only its 451 or 404 refuses the request: a 503 there would be bug 294 again. |
| Garbage's due time | Stored at the commit, a lower `--retention` would not free a full disk. | The release time is stored. |

## Costs

Three alternating runs of boto3 against one default `gimbal up`, with SQLite. The 32 cores had a load of 87 to 143 from other work, so only large
differences mean anything. Latencies are medians of 25 sequential requests for 200 KB.

| Operation | 81d8f49 | Now |
|---|---|---|
| Private upload, ms | 53, 55, 85 | 147, 44, 44 |
| Public upload, ms | 129, 135, 173 | 88, 67, 66 |
| Public overwrite, ms | 138, 134, 168 | 126, 103, 95 |
| Publication, ms | 153, 135, 165 | 34, 28, 26 |
| Withdrawal, ms | 67, 56, 67 | 55, 42, 36 |
| Public deletion, ms | 7, 6, 8 | 48, 33, 36 |
| DeleteObjects of 1,000 public keys, s | 1.5, 1.8, 2.2 | 5.5, 10.6, 5.2 |
| Public read, ms | 10, 9, 7 | 11, 9, 6 |
| Public upload of 50 MiB, s | 1.4, 0.9, 1.2 | 0.8, 1.1, 0.8 |

The deletions now include their tombstones. With 2,000,000 private and 2,001 public rows of 81d8f49 in SQLite, the new instance listened after 0.06 s. The migration took 48 s,
of which about 16 s were the public objects and the rest its two scans; 471 uploads meanwhile took at most 0.4 s each. At that rate, 40 million public objects
take about four days with one instance.

## Conformance

Only 179 of the 205 tests passed at 81d8f49, and after the redesign. The three `test_atomic_dual_write_*` are bug 3030: they expect the upload that ends last to win, which
is the history of an abandoned upload behind a proxy. Three others pass now: GetObjectAttributes sends a false `IsTruncated`, and `aws-chunked` is never stored.

## Scripts and tests whose mechanism is gone

| Was | Its promise is now in |
|---|---|
| The tests of publication leases | `TestS3KilledPublicationIsPublicByIDOnlyIfItHasCommitted`, `TestS3LateGrantDoesNotUndoALaterWrite` |
| `service-s3-blocked-object-stays-public` (`--deletion-delay`) | `TestS3WithdrawsABlockedObject` |
| The tests of the collector's priorities | `TestS3WithdrawsAnObjectWhileOtherDeletionsStall`, `TestS3PublicDeletionsDoNotWaitForEachOther` |
| The tests of retained tokens | `TestS3FinishesWithdrawalsWithoutAKeyOrTokenOfTheOwner` |
| The tests of reservations and `--commit-timeout` | `TestS3WriteThatOutlastsAPruneFails`, `TestWriteCommitsBeforeTheMinimumPassesItOrNever` |

## The rules as built

As of `d74b435e`. [The manual](../../docs/internals/s3.md) has the outline.

| Rule | Code in `internal/s3` |
|---|---|
| **Retention.** Each version, copies included, first gets a private reference `s3/CATALOG/SEQUENCE-RANDOM`, through the service token. | `commit.go` |
| **Commit.** Once the client is confirmed, one transaction writes the row, the garbage and the outbox. It refuses a sequence below the catalog's minimum. | `catalog/commit.go` |
| **Grants.** A public row names a public reference `s3/CATALOG/grant-RANDOM`. A write that leaves the same blob public keeps it, and every public write queues its add. Ending it replaces its adds with a tombstone. Its name is never used again. | `catalog/commit.go` |
| **Adding.** An add follows the commit. After a 428 it continues only if a writing transaction then finds the grant in the row, so that any tombstone outranks its [reservation](../../docs/http-api.md#abandoned-writes). It names an era from before its entry was read, so it also gets a 428 if that tombstone may have been dropped. | `refsync/outbox.go` |
| **Acknowledgement.** Before any success, a write executes all entries that its key had at its commit, tombstones first. A failed add counts as done if its grant has ended. DeleteBucket commits only when its bucket has none. | `refsync/outbox.go` |
| **Leftovers.** Any instance executes entries and garbage that it has claimed in a committed write, which no failover can lose. | `refsync/queue.go` |
| **Checkpoints.** The catalog names one reference, and replaces it within 10 s of a write. A catalog whose checkpoint has ended is an outdated copy, and becomes a backup. So is one whose checkpoint is unknown and from an era whose tombstones may be gone. A first checkpoint has no era, so a permanent record precedes its end. A restore ends all checkpoints. | `restore/checkpoint.go` |
| **Reads by key** are authorized by the row. They use the service token for a private object, and after a 404 for a public one. | `gateways.go` |

A request gets its sequence on arrival: the time of the catalog's machine in microseconds, but above that of every committed write. Each key
and part stores the sequence, access key and date of its last write for a week, also if that write changed nothing. The date is `X-Amz-Date`, capped at the
arrival, and counts only within one access key, and if it differs by over 5 s. A presigned request has none.

| A write has | Result |
|---|---|
| Neither a lower sequence nor a lower date | It commits. |
| A lower sequence and no higher date, and both writes are unconditional | It succeeds without effect, unless the later one would then have had another visibility. |
| Anything else | 503, or 409 for a publication, which must not be retried |

Such a row has one reference, `s3/RANDOM[/NUMBER]`. A private one stays as its retention reference, and a public one as its grant. The instances share a cursor
over all rows, and give each public one the retention reference `s3/CATALOG/0-RANDOM`; a withdrawal does so first. That name is derived, so it counts as
the row's before the row stores it. The schema's migration drops tables that every write of 81d8f49 needs, and none that a read needs.
