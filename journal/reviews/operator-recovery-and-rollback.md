# The operator's recovery tools, and the upgrade with a rollback

A model tested 8ba071f7 on real processes, on a machine with a load average of 160 to 280. The scripts are `final-operator-*`.

## Found

Each find repeated. Except for the last, each passed without its trigger. The table describes 8ba071f7; [bugs](../bugs) has the later fixes.

| Trigger | Effect |
|---|---|
| Segments lie in one directory with index files | `import` read none of them, and said that the input can be deleted. |
| Under `f + 1` shards of a small blob remain, beside its whole copy | `import` said the same, and `--output` extracted nothing. |
| An S3 object is deleted between `declare-lost` and `import --restore` | Its signed URL read it again. |
| Step 7 of GimbalBlobsLost deletes S3's lost records | A restore revived a deleted access key. With PostgreSQL, a trial restore was accepted and stopped the serving instance. |
| A lost blob's object was deleted after the catalog's backup | `finish-restore` failed, also with `--force`, so no object was served. |
| One bit flips in the etcd database of one controller, and all three restart | The damaged state reached all three, and none led until all were emptied. |
| 10 calls of `nodes maintenance` a second at a round trip of 150 ms, or 15 at 100 ms | No epoch started, and `rotate` and `revoke` blamed the nodes. 30 calls at 40 ms did no harm. |
| `prewarm SITE --duration 0s` without `--site` | It exited with 0, and the files kept their share of the cache. |
| An evicted node is removed, and no standby node exists | The vacancy remained after `rotate`, `activate` and `weigh`. |

## Held

| Trial | Result |
|---|---|
| The upgrade from d74b435e under load, with rotations, eras, an edge, and S3 on SQLite behind nginx. One run used that release's proxy file, and rolled all controllers, nodes and gateways back in between. | None of about 23,000 requests failed or was wrong. Requests to the only edge or S3 instance during its own restart were not judged. Either release's commands worked with the other's processes. |
| Flags, metrics and fields of `status --json` of d74b435e | None is gone. |
| `gimbal up` of d74b435e is upgraded, and then loses `s3/` | The objects returned, and a later one became an orphan. |
| 142 restores of random earlier or later backups, on both databases, with 104 killed attempts, crashes, prunes and purges. The first backups were of d74b435e. | No content was lost or published, and no reference remained after the last purge. |
| S3 serves across the loss of all disks and an import, once with a restore of the controller and a purge | Keys and visibility matched the acknowledged writes. |
| `enroll recover`, and a move from one controller of d74b435e to three and back to one | Blocks, revocations, a maintenance and a pause survived. |
| Files in `lost+found/` with a hard link to a backup, or to a live segment | No backup changed, and no blob was lost. |
| A standby node that loses large packets fills a vacancy | It gained and lost the slots once in 150 s. |
| The manual's takedown of a private and of a blocked site | No reference remained. |

## Leads

- By the code, a gateway whose `--cache-bytes` exceeds `memory.high` no longer starts, for which the changelog has no step. Its steps do not name the operators' `gimbal` either.
- `gimbal list --owner ""` lists every owner, whereas `delete --owner ""` means the ownerless reference.
- Under load, `prune` printed `unpublish` once, probably for a grant that a concurrent write had just ended.
- `prune` seems to stop at a lost blob whose object needs a new reference, as `finish-restore` did.
- No alert was evaluated on a running Prometheus.
