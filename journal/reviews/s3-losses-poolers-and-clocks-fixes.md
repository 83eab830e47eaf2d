# The fixes for S3 during a loss, behind a pooler and with wrong clocks (model-tested)

A test of the fixes of bugs 8680 to 8686 at 970f9276, on the programs and with PgBouncer 1.24. The new scripts are named `verify-catalog-*`. No fix was reverted, and none has changed an existing test.

## Found

Each showed in at least two runs, and is open.

| Bug | Effect | Origin |
|---|---|---|
| [8740](../bugs/bug-8740-s3-deletion-before-import-has-no-retention.md) | An object that is replaced between `declare-lost` and the import has no retained content. | The fix of 8680 |
| [8741](../bugs/bug-8741-deleted-access-key-returns-after-loss.md) | A restore revives a deleted access key whose record is lost. | Not covered by the fix of 8686 |
| [8742](../bugs/bug-8742-restore-dry-run-misses-lost-blobs.md) | A dry run omits the drops of lost blobs. | The fix of 8681 |
| [8743](../bugs/bug-8743-s3-migration-needs-two-connections.md) | A migration hangs behind a pooler with one server connection. | The fix of 8684 |

## Held

| Run | Result |
|---|---|
| Three of four nodes run on empty directories, and their disks return. | A deletion gets 503, and `finish-restore` fails. Afterwards it brings back every object. |
| They run without their data files, which are imported later. | A deletion succeeds. A restore makes orphans of only the deleted objects, and a second one after the import brings them back. |
| An SQLite instance and its nginx are 8 days ahead, also while the gateways are down. | Retained content and a multipart upload survive. |
| The clock of an SQLite instance steps back after a withdrawal got 503. | The object is private by ID 1 s after the outage. |
| A clock steps 22 times under load, and again behind a pooler with 11 crashes. | No error in 8,929 writes. |
| Four instances, PostgreSQL and the gateways stop, crash and pause. | No error in 3,392 writes. |
| A replica is promoted while the former primary runs, with and without a pooler. | All 14,226 and 26,421 reads are correct. |
| Three commands migrate beside an instance of d74b435e, behind two server connections, or after a migrating one was killed. | All succeed. |

## Not run

- An instance whose service token is refused, so that its background tasks wait. By the code, `serve` exits or cannot verify its catalog then, and the outbox and the collector need that token.
- A crash during a migration's commit that waits for a replica. The lock ends first, so the next process may fail once.
- A pooler whose `idle_transaction_timeout` ends the lock during a long migration.
