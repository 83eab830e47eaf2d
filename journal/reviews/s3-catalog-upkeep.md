# Test of the S3 catalog's upkeep (model-tested)

It covers the fixes of bugs 7000 to 7014 and the moves to `s3/retained/`, on the real programs.

## Found

| Bug | Effect | State |
|---|---|---|
| [7520](../bugs/bug-7520-s3-two-copies-replace-one-checkpoint.md) | Two copies that start together both serve, and delete each other's content | Fixed |
| [7521](../bugs/bug-7521-s3-snapshot-repeats-publication.md) | A snapshot publishes a withdrawn object again | Fixed |
| [7522](../bugs/bug-7522-s3-previous-release-drops-withdrawal.md) | An instance of d74b435e drops a withdrawal | Fixed |
| [7523](../bugs/bug-7523-s3-dump-beside-previous-release.md) | A dump with another oldest bucket is served | Fixed |
| [7524](../bugs/bug-7524-s3-takedown-deletes-token-records.md) | A takedown deletes the records of the tokens | Fixed |
| [7525](../bugs/bug-7525-s3-snapshot-lacks-publication.md) | A snapshot cannot withdraw a publication that it lacks | Open |
| [7526](../bugs/bug-7526-s3-catalog-with-unstored-checkpoint.md) | A restore does not outdate a catalog that crashed during a checkpoint | Fixed |
| [7527](../bugs/bug-7527-s3-cache-confirms-outdated-catalog.md) | A gateway's cache confirms an outdated copy | Fixed |
| [7528](../bugs/bug-7528-s3-prune-reports-deleted-objects.md) | `prune` reports deleted objects as orphans | Fixed |

## What held

Two instances of d74b435e on PostgreSQL were replaced one at a time under 4,309 and 6,112 writes of 30 keys in two runs, beside 24 rounds of `prune --min-age 0s`, `orphans purge` and `purge`.
Every key ended as its last acknowledged write left it, by key and by ID.

These arguments of the [design](../design/s3-current-catalog.md) were only read, and stand:

- An object that 81d8f49 wrote after a backup has no catalog ID, and its queued deletion left no record.
- Nothing says which of two copies the operator means, so the first wins. Bug 7520 refuted that the other always exits.
- A second catalog of `key create` has its own ID, so it owns no reference of the first, and `fetch-backup` refuses to choose between them.

## The edited tests

- The tests that now purge orphans after `prune`, and the one of an empty list of backups, keep their assertions. The replaced test of a lost successor is stricter.
- The model's seed 138 passes by an exemption, not by a change of `prune`: after `delete --all`, a repaired row stays public without a grant. That is correct, since a repair must not undo a takedown.
  The model runs `prune` as one step, so it does not cover concurrent writes.
- The adapted `upgrade-refused-withdrawal-stays-public` has the same assertions and one more. It no longer covers a first start during an outage, which now gets 503.

## Not tested

A failover of PostgreSQL during `prune`; backups of over 32 MiB; and lost nodes that hold the checkpoint. By the code, a deletion by an instance of d74b435e after the schema's migration queues no move,
so bug 7064 still applies to the deletions of that release.
