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
