# Test of S3's markers, read lease and pending writes

A model tested the fixes of bugs 7557, 7941, 7942, 7983 and 8260 to 8264 on the real programs, with SQLite and PostgreSQL, on busy cores. It judged no latency.

## Found

| Bug | Trigger | Effect |
|---|---|---|
| [8420](../bugs/bug-8420-s3-instance-returns-to-former-primary.md) | The former primary is reachable again after a failover | An instance serves its old rows |
| [8421](../bugs/bug-8421-s3-timed-out-write-keeps-reference.md) | An upload arrives after its pending write has timed out | A signed URL reads deleted and purged content |
| [8422](../bugs/bug-8422-s3-public-uploads-starve-check.md) | Public uploads beside an instance with a slower gateway | That instance does not start |
| [8423](../bugs/bug-8423-s3-lease-sticks-to-paused-gateway.md) | The replica is down and one gateway is paused | All reads fail |

The tester fixed all four, so nobody else has tested those fixes. One unwritable partition also stops nearly all public uploads, which [bug 7941](../bugs/bug-7941-s3-snapshot-lacks-public-upload.md) now records as a cost.

## Held

- 44 of the 45 earlier scripts for the catalog, the connectors and the upgrade passed. `retest-catalog-copy-repeats-publication` was void, since its snapshot is now refused. It now accepts that refusal if the content is also private by ID, and passes.
- Eight writers put, copied, completed, published and deleted objects of 150 contents for 150 s, beside `prune --min-age 0s`, `purge` and `orphans purge`.
  SQLite had 2,668 acknowledged writes and 43 crashes. Three instances on PostgreSQL had 4,400 in two runs, with 42 crashes and 4 pauses of 36 s. No read was wrong, no current catalog was refused, and no object's reference remained after the final purge.
- Reads succeeded with the replica paused, with the replica and one node paused, and with two of four nodes paused.
- The rolling upgrade from d74b435e passed under load, on both databases. The new dry runs leave its catalog usable by it, and its SQLite backup restores.

## Edited tests

All are as strict for what they test.

- The tests of 7557 and 7941 now promote a real replica, and require the snapshot's refusal.
- `TestS3UploadOfTheSameBytesKeepsTheGrant` forbids only the deletion of a grant, since a move must delete another reference.
- `TestS3SnapshotRepeatsNoWithdrawnPublication`, `TestS3WithdrawalRemovesTheReferenceOfAKilledPublication` and the migration test changed only their set-up.

## Not tested

- New triggers for scoped lookups (7735), retries (8260, 8261, 8264) and part references (8263), whose code was only read. The scripts that showed the last four pass.
- Wrong clocks with pending writes. An instance whose clock is fast delays the timeout of its writes by as much.
- A managed PostgreSQL that refuses `pg_walfile_name` or `pg_current_wal_lsn`, which every new connection calls.
- A former primary on which a cancelled commit has replaced the marker. Its instances would renew their leases until the next marker or checkpoint ends.
