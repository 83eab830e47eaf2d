# The S3 restore, prune, backup and migration (model-tested)

A model that had not written the code tested it on real processes, with boto3, the binaries of 81d8f49 and PostgreSQL 15. Each scenario ran once. It found bugs 5260 to 5264.

| Scenario | Result after the fixes |
|---|---|
| PostgreSQL upgraded under eight writers beside an old instance, then three `prune --min-age 0s` after the start of a rotation | All 519 acknowledged objects were readable, with the right visibility by ID. The old instance still read. |
| Dumps from before and after that upgrade, without `finish-restore` | `serve` and `prune` refused both. |
| `finish-restore` of each, killed 6 and 9 times, 50 ms later each time; then `prune` and `--retention 0` | No content was lost, and no object without a key was public. |
| Two instances, six writers and a loop of `prune --min-age 0s`, while the synchronous replica and then the primary crashed, and the replica was promoted | All 626 acknowledged objects were intact. 7 of 63 runs of `prune` failed, and no instance exited. |
| A second catalog on the cluster | It was unaffected. |
| `GET /v1/references` with one and two of four nodes paused | Complete, and 503. |
| The service token and `X-Owner`, directly and through an edge | Only the named owner's blobs were readable, and none after the revocation. A catalog behind the edge served, backed up and pruned. |
| `gimbal up` of 81d8f49, upgraded with a queued withdrawal; then without its catalog, with an old `s3/`, and with a backup of 81d8f49 | Each started with the documented state. |
| The same without its catalog and its backup key | It started without S3. Its advice left a dead access key in `cluster.json`, and now says to remove `s3/key.json`. |

After a restore of a backup of 81d8f49, the cluster has backups under two catalog IDs until the older ones expire. `gimbal up` then fetches neither, and logs both names.

## The ported tests

The 25 earlier restore tests were compared by name, and seven of them by their code. Two promises had been dropped: newer objects keep their content (5260, 5261), and a withdrawal that 81d8f49 had queued holds (5264). The others are in
`s3_restore_test.go` and `internal/s3/restore`, or concerned the check in the background. The three restore scripts of the regression suite pass once they replace the service token and run `finish-restore`.

## Checkpoints, orphans and blocked blobs

Another model tested these on real processes, with 4 or 7 nodes and continuous writers. Most runs used a build with a checkpoint interval of 5 ms instead of 10 s, so that faults would interrupt checkpoints.
It found a false alarm, [5420](../bugs/bug-5420-incomplete-commit-reported-as-ended.md), in both such runs that killed and paused three instances, and [5421](../bugs/bug-5421-deleted-checkpoint-never-replaced.md).
After the fix of 5420, no catalog was refused, and every acknowledged object had the right content and visibility:

| Scenario | Objects |
|---|---|
| Three instances on PostgreSQL, with 219 SIGKILLs, 79 SIGSTOPs, `prune --min-age 0s` and `orphans purge`, in four runs | 13,670 |
| One on SQLite, with 62 SIGKILLs and 32 SIGSTOPs | 3,922 |
| Gateways, or one or two of four nodes, paused for 1 to 7 s during rotations and restarts of instances | 3,078 |
| The synchronous replica and then the primary crashed, and the replica was promoted, in three runs | 5,712 |
| A proxy refused, dropped, delayed or lost the answer of 347 writes of checkpoints, on both databases | 3,382 |
| `gimbal up` killed 13 times, alone or with its processes. It started no restore. | 1,671 |

`orphans purge` after each of two restores kept every live object, including copies and new uploads with an orphan's content. It also makes due what `prune` has released, which its help does not say.
After the service token had added a public reference to a blocked blob, no read of a gateway or of S3 returned its content, nor did a copy or a multipart completion. Edges were not tested.

| Changed test | Is it as strict? |
|---|---|
| The restore tests that purge orphans | Yes. Their final assertions remain, and they now also require that an orphan outlasts `prune` and the retention period. |
| The model test | It was not: its purge followed `prune`, and so made that garbage due. The purge now comes first. |
| `interceptor` and `faultyLink` | Yes for the earlier requests, since only checkpoint records are exempt. But only one test faults a checkpoint, so the suite missed 5420. |
| The stream test's bound of 1.5 times a miss | It was not. With every second stripe evicted, 40 runs took 0.82 to 1.12 times a miss, both before and after 9ff133cf, so the bound of 1 was wrong there. With every 16th they took at most 0.65, and that case has its bound of 1 again. |
