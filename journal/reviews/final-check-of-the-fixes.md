# The final check of the fixes

Three models that wrote none of the code tested 611c7015. No check lost data or returned wrong content. The only later change to the programs is one constant, for [bug 8603](../bugs/bug-8603-deferred-reads-leave-the-links-idle.md).
[The benchmarks](../benchmarks/fifth-benchmarks.md) have the main job beside d74b435e.

| Check | Result |
|---|---|
| `gimbal-lab check`, four new seeds, all phases, both layouts | No violation in 166,458 requests |
| `record-promises --strict-timing` through edges, gateways and S3, twice | No violation in 112,675 requests |
| `history-promises` | **Failed:** 131 answers in 57,044 requests broke its rule for a lost quorum. All were of one partition, while `status` reported failed writes in three of four. So the checker's assumption that all had lost it seems wrong; the record has no slot map to prove that. |
| The simulation, 2,000 new seeds | **9 failed,** all with [bug 8780](../bugs/bug-8780-deleted-blob-reported-lost-after-an-upgrade.md) |
| The 284 scripts of the known bugs, 14 of them adapted, on busy cores | 281 passed. See below. |
| 61 of 286 later scripts | 52 passed. Two show bugs 8601 and 8687, one found [8781](../bugs/bug-8781-s3-truncated-chunked-deletion-runs.md), and four are outdated. For the other two, see below. |
| The upgrade from d74b435e under load, by the changelog, on SQLite and PostgreSQL | No violation in 130,861 requests |
| The same with a rotation between two nodes' upgrades | **Both runs failed.** A gateway of d74b435e gave one 503 instead of 451 (bug 7256). A slow handover to a node of d74b435e outlasted the script, probably by bug 6181; no control ran. |
| Data of formats 1, 2 and 3, also after rotations and with two nodes killed | 8,574 reads and 1,848 checks of S3 were right. |
| The README's commands on a fresh clone, without root | `gimbal up` works. `go test -short ./...` **failed** once, with bug 8603, which was then fixed. |

## Scripts that did not pass on busy cores

The reruns on ten idle cores were by a developer, at 60daf264.

| Script | At a load of 60 to 170 | Rerun |
|---|---|---|
| `history-check` | Void once. Three more runs passed, and recovered in 84 to 90 s, with a timeout of 90. | None on idle cores |
| `scale-mass-loss-reported-as-none` | Counted the 90,000 lost blobs too slowly, twice | Passed, in 131 s |
| `s3-withdrawal-behind-backlog` | Void, since it forms no backlog any more. A copy that forms one timed out. | The copy passed. |
| `final-core-short-episodes` | One recovery took over 98 s. | Passed with the same seed |

So recovery on saturated cores can take over 90 s. That was not traced; rebuilds yield their cores to reads.

## Leads

- A seed of the simulation does not always replay: one of three traces differed from its first request on, on a busy machine. The cause was not found.
- Not tested: a real cgroup memory limit, blobs of 16 GiB, the lab's `--convert` and `--upgrade-from`, and data of 81d8f49.
