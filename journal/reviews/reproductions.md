# The reproductions after the redesign

Model-tested. All 187 scripts of `shared/repro` ran at 9ff133c, ten at a time, with a load of up to 630 on 32 cores. None showed a regression.

| Result | Scripts |
|---|---|
| Pass unchanged | 137 |
| Pass after an adaptation to a changed interface | 36 |
| Test a mechanism that is gone; pass when ported to its replacement | 14 |

56 of them, for S3, edges, upgrades and the store, passed again at 20d0427, and so did `history-promises`.

## The run at d74b435e

All 187 ran again, six to eight at a time, with a load of up to 570, and with the adaptations below. 185 passed, and none showed a regression. Their times add up to 2.4 hours. 22 of them passed again at ebb8ae4e.
This time an SQLite catalog had a backup key instead of `GIMBAL_S3_BACKUP_INTERVAL=0s`, and `history-promises` lacked the added rule for a public 201.

| Failure | Class | Evidence |
|---|---|---|
| `scale-mass-loss-reported-as-none`: 46,443 of 90,000 after 240 s | Machine load | Side by side under more load, 81d8f49 and d74b435e each counted under 7,000. On 10 cores of its own, d49d5164 counted all in 100 s. |
| `history-promises`: once, `at-risk` called a blob unreadable within `f` failures | Probably a limit, now [documented](../../docs/monitoring.md#blobs-at-risk) | That record was not kept. Four further runs had no violation, two of them with its seed, and one of those on 8 cores of its own. With `at-risk` running continuously, one of three runs showed it: two uploads of that blob overlapped the survey, which counts twice, and found it on one shard. |

The three continuous runs, and one of 81d8f49 beside them, had a load of about 450, and all four broke the rules on refusals. One had 177 refusals of saved blobs by a gateway that restarted on an empty disk while all three controllers
had lost theirs. It served 2 s after a leader had recovered. Rule R15 also rejects the code `superseded`, which 81d8f49 already documents.

## Upgrades on real processes

The repository's tests of the rolling upgrade, of the stopped upgrade and of the catalog's migration pass. They upgrade either the cluster or S3. These trials do both, by the changelog's steps.

| From | Procedure | Runs | Result |
|---|---|---|---|
| 81d8f49, with SQLite, and with PostgreSQL | 13 processes, one at a time in a random order, under reads and writes; then `gimbal-s3` | 2 each | No failed read. With PostgreSQL, the old instance answered writes with 503 beside the new one, as step 10 says. |
| 6a2f228, with SQLite | Stopped after a rotation | 2 | All blobs and objects intact |
| 40aec3d | Stopped after a rotation | 2 | All blobs intact |
| `gimbal up` of 81d8f49 | Restarted, converted to lean and read back | 2 | Intact in the second. The first did not wait for `GET /v1/format`, so `layout set` was refused. |

The first three rows then converted to lean and rotated under load, and read everything back, also after a kill of all processes and with `f` nodes down. They had 63 to 179 public, private and deleted blobs of up to 21 MB,
and with S3 80 to 123 objects, some withdrawn.

## Changed interfaces

Copy `repro/` and `tools/` side by side, and change these.

| Scripts | Reason | Adaptation |
|---|---|---|
| The 31 that use `Frontend` in `lib/s3_frontend.py` | S3 needs a service token, a backup key and `finish-restore`. | Before the first start, run `gimbal token create NAME --s3-service`, wait 2 s, and set `GIMBAL_TOKEN` to it and `GIMBAL_S3_BACKUP_INTERVAL=0s`. In `restore_catalog`, revoke that token, create another and run `finish-restore` before the start. |
| Of those, `service-s3-blocked-object-stays-public` | `--deletion-delay` is gone. | Remove the flag. |
| Of those, `s3-restore-deletes-acknowledged` | `--commit-timeout` is gone. | Pass `--retention 0s` instead, so that retention hides no deletion. |
| Of those, `service-empty-tls-cert-serves-http` | Its stand-in for a cluster must create the token. | Add `run_client=lambda _, *arguments: deployment.run_operator(*arguments).stdout.encode()`. |
| `operator-crash-loop-deposes-leader`, `operator-revoke-ineffective-after-restore` | `revoke admin` refuses an unlisted name. | Add `--force`. |
| `store-at-risk-counts-stale-node`, `store-deleted-content-stays` | They expect an empty store. `gimbal up` starts a `gimbal-s3` that an earlier script has built, which now stores its marker and backups. | In `build_programs`, append the programs' names to `output_directory`. Both pass unchanged on an empty build cache. |
| `history-promises` | A write without a visibility gets 409 if it would publish its owner's private blob. | In `check_write`, allow that 409 only if another reference of the owner may be live and private, and neither the write's own nor a public one is certainly live. Also reject a public 201 without a visibility if such a private reference is certainly live and no public one may be. 81d8f49 broke that new rule in three runs of three. |

## Mechanisms that are gone

**nginx.** Make `Edge` in `lib/client_edge.py` enroll an edge (`enroll request edge NAME --address ADDRESS`, `approve`, `accept`), run `gimbal edge --disk-cache-bytes 1GiB` and wait for `/readyz`.

| Script | Further change | Test |
|---|---|---|
| `client-cut-off-gateway-is-kept` | Drop `ct direction original`, so that the edge still reaches the fill port. | `TestNoReadFailsWhileOneGatewayDoes`, `TestEdgeReadsThroughTheOnlyGatewayThatReachesTheNodes` |
| `client-edge-long-url-outage` | None | `TestOutageOfOneBlobDivertsNoOther` |
| `client-edge-splices-slices` | Limit curl to 30 MB/s, kill the gateways in turn after 16 MiB, and count a complete download as a trial. | `TestStreamOutlastsTheFailureOfItsGateway` |
| `client-edge-spools-get-body` | Sum all open files of the edge's process. | `TestEdgeReadsNoBodyOfARequestWithoutAToken`, which is new |
| `client-edge-stale-lifetime` | None | `TestEdgeAndBrowsersStopServingAtExpiry` |
| `service-edge-cacheable-errors` | None | `TestEdgeFetchesOnlyTheStripesOfARange` for 416; the gateway's tests for 412 |
| `service-edge-exhausts-descriptors` | Limit the edge's process instead of the workers. | The gateway's `TestIdleConnectionsLeaveDescriptorsForTheCluster`; none for paused downloads, which now hold no files |
| `service-edge-paused-gateway` | None | `TestEdgeLosesNoRequestToAPausedKilledOrStoppedGateway` |
| `service-edge-truncated-cache-file` | Wait 3 s before the kill, and halve every second file in `disk-cache/`. | `TestDamagedFileIsAMissAndIsWrittenAgain`, `TestDiskHitsOutlastARestartAndDamageIsAMiss` |

**Programs before 81d8f49, and copied files.**

| Script | Change | Test |
|---|---|---|
| `operator-activation-with-paused-old-controller`, `operator-activation-with-running-old-gateways`, `operator-rollback-refused-in-format-1` | Build 81d8f49 instead of 40aec3d, and expect format 2 instead of 1. | `TestFormatIsActivatedOnlyAfterEveryProcessIsUpgraded`, `gimbal-lab check --upgrade-from --rollback` |
| `operator-node-claims-other-nodes-disk` | Run `revoke` with the old program, and start n1 with `--adopt-data-dir`. | `TestUnboundStoreIsBoundOnlyByTheNodeThatAdoptsIt` |
| `store-restored-segment-is-erased` | Write the saved files to another directory, and run `gimbal import` on it instead of the second restart. | `TestTruncatedSegmentKeepsItsPairsAndIsSetAside`, `TestReturnedSegmentsAreSetAsideAndImported` |

## Two runs of `history-promises` with refusals

It ran eight times, twice with the old rule for 409. Three runs at 20d0427, under little load, had no violation. Two of the five at 9ff133c broke rule D3, each once, in the first second of an epoch.
No saved blob was refused to a reader who may see it. Three runs of 81d8f49, beside three of those five, did not break D3.

- **Seed 4190100173:** two reads got 503 instead of 404. Exactly `f` owners were down and a reshuffle had new owners, which the [promises](../../docs/promises.md) exempt.
- **Seed 2447546735:** 25 reads got 503 instead of 404, although enough owners were up. A node stores the committee and then the checkpoint before it votes in the new epoch, and all nodes
  shared one busy disk. That cause is inferred: delaying each `fsync` of every node by 0.5 s gives the same pattern, at 81d8f49 too. Pausing three nodes around two rotations did not, nor did the seed under little load.

## Review of changed tests and promises

This covers 1e9c076, 74b6772, e261894 and 835470b, and the promises, the history checker and `busy-cores` since 81d8f49.

| Change | Verdict |
|---|---|
| `docs/promises.md` | The four promises and their numbers are unchanged. Every limit moved to `docs/limits.md`, except one sentence that is now known issue 215. |
| Ten known issues became limits | No behaviour is worse, but the manual now promises less: those ten are no longer to be fixed. The limit from 149 is wider than its known issue, "beyond `f`" instead of "over `2f`". |
| Expected failures of 101, 116, 149, 188, 340, 3004 and 3021 were deleted | They checked nothing while they failed. The limits' safe outcomes had no test. That of 340 now has one, and that of 3021 requires the error behind the 503. That a handover resumes after 3004 is still untested. |
| Those of 348, 437 and 3030 now assert the limit | Stricter than a test that always failed. The one for 437 still requires 204 for every reference that existed. |
| `at-risk` fails with at most `f` synced shards | Stricter. The three changed tests require the same listing, and the failure too. |
| `TestVerifiedAdditionCountsTheOtherShardsOfAnOwnerWhoseSourceFails` got five nodes | Stricter. With four it passed without the fix; with five it fails. |
| The history checker allows a 409 without a visibility | Looser than the product: it also accepted one while the write's own reference was certainly live. That is a violation again. It still accepts one beside a public reference, and does not require the 409; the adapted `history-promises` checks both. |
| `busy-cores.yaml` | Only a path in a comment changed. |

## After the last fixes

At `901a759a`, 191 of the 192 scripts passed, the five upgrades among them. `scale-mass-loss-reported-as-none` had counted 36,163 of 90,000 lost blobs when its time ended, beside other load. Alone on 10 cores, with another seed, it counted all in 80 s.
On a fresh clone, `go run ./cmd/gimbal up` and its two `curl` commands worked, and `go test -short ./...` passed in 81 s. That also passed without root on 2 cores.
