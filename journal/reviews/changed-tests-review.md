# Review of the changed tests

A model that wrote none of the changes read every test, harness and checker rule that was modified between `253fbd9` and `1f469c9`. No test file
was deleted, and no test of `253fbd9` became an expected failure. The reviewer wrote the four restorations, which nobody else has reviewed.

## Changes since 253fbd9

| Change | Verdict |
|---|---|
| S3 harness: `readRetryTransport` repeated every GET after any 503, for 3 minutes | **Weakened; restored.** At `253fbd9`, gimbal-s3 itself retried the cluster for 30 s (bug 501), so only that much follows from the fix. The transport also hid `SlowDown` and catalog failures. It now repeats only "The cluster is unavailable." with `Retry-After`, for 30 s. The crash test has its own `waitForContentID` again. |
| S3 crash test: more crash points; the set-up repeats only a 503 | Stricter (bugs 101, 226) |
| S3: a download that loses its blob may end with a reset | Intended (bug 230). It still needs an error and a correct prefix. |
| S3 history check | Unchanged. It has its own client, without retries. |
| Edge: `EXPIRED` instead of `REVALIDATED` | Intended (bug 232) |
| Fault check: every 503 of a read within 1.1 s | Stricter, but above the promise. **Now 1 s**, without the measured stalls. |
| Fault check: expiry within 100 ms; no effect of a write that got 404 or 409 | Stricter (bug 201). Two cases of `model_test.go` now require any violation; one of them named `false_409`. |
| Fault check: the phase `abandoned_writes` | Added. A seed can now select other phases. |
| Simulation: refusals within 1 s for every size | Stricter (bug 504) |
| Simulation: I2 accepts a pair at a source | Looser, intended (bug 117). The source must hold the pair and the record durably. |
| Simulation: an upload may send a tombstone | Looser, intended (bug 215). It must supersede no live certificate. |
| Simulation: an overtaken `add_reference` gets 503, not 404 | Intended (bug 201). The lack of a definite answer is the open bug 348. |
| `TestCommitBelowAReservationIsRefused` waits for the commit lock to expire | Intended (bug 348); same assertions |
| Mutations: two added, one adapted | Stricter |
| Four nodes with four shards do not reshuffle | Intended (bug 111). It now requires the fault tolerance. |
| A wiped majority of controllers keeps the remaining value | Stricter (bug 308) |
| The control harness checks callers; fake nodes expire idle uploads; PostgreSQL has `fsync=on`; the browser upload loses a response | Stricter |
| All else: signatures, fixtures and added cases | As strict |

## Later changes of the S3 tests

Another model, which wrote none of these changes, read them.

| Change | Verdict |
|---|---|
| `5af710a`: a corrupted download or range must return the content, where an error used to pass; bug 146 is no expected failure | Stricter. Each handler still asserts that it corrupted a response. |
| `5af710a`: the checksums now catch those corruptions first, and a corrupted copied range succeeds at once | **Coverage lost; restored** in `TestS3ReadsFromAGatewayWithoutFrames`. No test reached the ID check of a large download. With a gateway without frames, a corrupted copied range got 200, because the second read had been removed. That read is back, and doubles what such a copy reads. |
| `5af710a`: the resumed download truncates the gateway's own body; the specification test fills in `{range}` | As strict |
| `60d83c2`: the prompt refusal of a signed read is no expected failure; writes also run with delayed key checks | Stricter. The limit of 2 s and the outage are unchanged. |
| `498b277`: `startKeepAlive` gets `false` in two tests; three tests are new | As strict. The assertions are unchanged. |

## Exemptions that 253fbd9 already had

| Exemption | Verdict |
|---|---|
| Effects of refused writes | Removed with bug 201 |
| The fault check ended any quarantine | **Restored.** It fails unless the node has lied or had corrupt files. |
| Simulation: a gateway whose clock was ever wrong could serve expired, deleted and private blobs under the history rules | **Restored.** That now lasts only while its clock is behind, and the 60 s rule on expiry always applies. Its certificates' expiry stays exempt. |
| Simulation: a deleted blob is served while no node that acknowledged the deletion is reachable | Kept: over `f` shards, a documented limit. The code is wider, since the holders of any later record count, even an uncertified one. |
| Simulation: 503 for an orphaned record | Kept for the open bug 215 |
| Simulation: 503 during a deletion or for format 1 witnesses; the harness deletes lost format 1 blobs | Kept: documented limits. About 450 seeds used no exemption of these three rows, but the failures behind them are too rare for that to justify a removal. |
| Simulation: loss reports with format 1, a wrong clock or empty mounts; an extra epoch after a wrong clock | Kept. **8 of about 450 seeds report a lost blob**, and would fail without it. Two started in format 1. Seeds 13, 46, 62, 90 and 911 fail without the exemption for empty mounts on all nodes, which exceed `f`. |
| Simulation: convergence waits until a missing file is noticed | Kept: that shard has failed |
| Fault check: no rule requires an extension or deletion to succeed; a failed deletion excuses a 404 | Kept. The first is a gap that only the simulation and one phase cover. The second is right. |
| Property tests use seed 1; the planner's 10 slots; `TestRandomRollbacks` | Kept. Six packages passed once with a random seed. The last has [its own review](../design/controller-recovery.md#independent-review). |
| `TestUndecidedLookupSeesAConcurrentWrite` silences two of four owners | Kept. **With failing owners the read gets 503**, which is allowed beyond `f`. |
| Deferral: 100 and 400 ms instead of 40 and 300 | Kept. **The old bounds fail 40 of 40 runs**, also at `253fbd9`. They are no promise, and the test has a control without deferral. |
| `fleet` lost two targets; clients of slow gateways are left out; published runs are short; `fleet`, `gateways`, `launch` and `noisy-clients` do not check refusal times | **Not restored, not run.** They need a quiet machine or many. Bugs 508 to 510 are open. |
| The collapse of the stream window | The limit of 1% late downloads is unchanged. The fix is still unproven. |
| Untraced failures of `f_owners_pause_in_handover` and rotation seed 8252 | No check was eased. Not rerun. |
| The S3 history check has one instance on SQLite; the upgrade check has no faults | Still gaps |

## Runs after the restorations

| Check | Result |
|---|---|
| Fault check, 5 runs on a busy host, with overload, outages and liars | No violation; the slowest refusal took 848 ms |
| Simulation | The directed tests and seeds 1 to 900 pass |
| S3 tests | Pass. Seven tests of `253fbd9`, among them `TestS3Interface`, also passed once without any retry. |

## Changes from e36f0eb to 5dcca50

The model tester `seek` read these, and did not run them.

| Change | Verdict |
|---|---|
| Edge: the seek test requires the exact upstream range | Stricter |
| Simulation: clock skew, unreachable deletions and loss reports | Stricter |
| `TestCommitBelowAReservationIsRefused` expects 503 for the overtaken upload | Intended (bugs 152 and 348) |
| `TestMemberSurvivesAWipeWhileItRuns` waits for the generation file | It ends a race in the test, but excludes a wipe during the start |

The model tester `renewal` checked `isSupersededInRace`, the simulation's expected failure of bug 348. It saw it hide nothing else, but found it too wide.
It now requires a conflicting write of the same reference. It still does not require a delay or an active fault; directed tests cover races without one.

The independent checker `history-promises` still reports four rules. D10 is the open bug 437, and D3 the open bug 348. R15 does not know the new code `superseded`.
R4 forbids resetting a response of up to 10 MiB; in the 14 cases that were traced, an expiry, a deletion (bug 213) or the gateway's restart had ended it.

The model tester `suffix` read the changes from 5dcca50 to cb6e8d0. It called `isSupersededInRace` a deliberate weakening of the check of D3, and asked for the same narrowing. All other changes were as strict, or followed from a fix.

## Changes from 9825d17 to d79f387

The model testers `retire`, `probe`, `quorum`, `window`, `unlink` and `enroll` read these. No checker rule changed. Changes that are not listed were as strict or stricter.

| Change | Verdict |
|---|---|
| `TestNewReferenceOutlivesTheLastDeletion`: an addition's commit reaches one node in time | Weaker, intended. The old case required bug 458. |
| `TestOverwriteFileIsDurableAndNeverCreatesOrShrinks` allows growth | Weaker, intended (bug 377) |
| `TestHTTP2ServesBodiesAndOffersLargeUploadWindows`: the large window is due within 2 MiB | Weaker, intended (bug 387) |
| `TestResponseToAnUnreadHTTP2BodyReceivesWindowUpdates` sleeps instead of checking its precondition | Slightly weaker |
| Two S3 overload tests cover only SDK requests | Narrower (bug 501). The new test of plain URLs checks the 503, but not its time. |
| The test of bug 331 has doubled timeouts | Stricter overall, since it must now pass |
| The edge's test of several ranges compared no bodies | **Weakened; restored** in 7572b6f |
| The S3 self-copy test accepted 503 | **Weakened; restored** with bug 169 |
| The expected failure of bug 308 | It imitates the earlier release, and runs none of its code. |

Another model read the later changes, and the two cases of `TestUploadWaitsForItsResponseOnlyWhileTheGatewayRuns` that required bugs 395 and 396. Those are weaker, as intended:
behind a proxy other than the edge, a paused gateway holds an upload of 16 MiB for about 148 s instead of 20 s. An immediate `unavailable` had lost its case, and has two again, with the same tolerance:
the upload ends after 148 s, or after 20 s if `gateway_silent` recurs. The former 20 s alone would abort an upload on a draining gateway, for which the edge of 253fbd9 gives that answer.

## Changes from 9e31316 to 0173c7d

A model that wrote none of these reviewed them. No checker or simulation rule changed. Changes that are not listed were as strict or stricter.

| Change | Verdict |
|---|---|
| `TestS3RequestsAStreamOnlyForAnSDK` replaces the test of retries, and had no anonymous SDK request | **Weakened; restored.** A mutation that ignores `Amz-Sdk-Request` passed, and now fails. |
| `TestWindowGrantsStayWithinTheBudget` tolerates a leak of about 2 MiB instead of 384 KiB | **Weakened; restored** in `TestEndedUploadsReleaseTheWindowBudget`. A mutation that leaks 16 KiB per stream passed, and now fails. |
| `TestLeaseOfAFailedExtensionEndsWithTheReference` blocks one more method | As strict. A mutation that leases the lookup's latest expiry fails 5 of 5 runs. |
| `TestHTTP2ServesBodiesAndOffersLargeUploadWindows`: the stream's window starts at 192 KiB | Intended (bug 518). Other tests require 15 MiB after 2 MiB. |
| `TestS3AnswersAReadPromptlyInOverload` requires the first refusal instead of a duration | It detects any retry, and must now pass. It would miss a delay without a retry. |

The added Go tests had no failure on 2 shared cores: 15 runs each, 13 in `etcdstore`, and at least 3 in `test/e2e`. Those outside `test/e2e` also passed once without root. The added browser test was only read.

## Changes since c227f37

The model tester of each fix reviewed its test changes. No rule of the fault check or the simulation changed. Changes that are not listed were as strict or stricter.

| Change | Verdict |
|---|---|
| `TestS3DeletesManyObjectsThatAreReplacedMeanwhile` replaces with `If-Match` | Narrower, intended. Its plain writes required bug 120, and another test now requires the opposite for them. |
| `TestS3AbandonedWriteDoesNotUndoALaterOne/put` passes without the client's confirmation, since writes are ordered | **Coverage lost; restored** by two cases that fail without it |
| `TestS3KilledPublicationLeavesAPrivateObjectPrivateByID` | It must now pass, but allows 45 s for the documented 15 s. |
| The expected failure of bug 231 also covers the backlog | Only a test of the catalog gates the fixed part. |
| `TestFirstReadFromAServerWaitsForItsReplica` is replaced | Its assertion for a new process required bug 3023, and is reversed. Otherwise stricter. |
| `TestS3RestoredObjectOutlivesACopyThatIsDeletedBeforeItsCheck` deletes no copy while the repair is refused | **Coverage lost; restored** as the expected failure of bug 178 |
| The expected failure of bug 260 crashes the store | **Coverage lost** for a shutdown; **restored** in `TestNodeErasesDeletedContentInAnOlderCopyOfASegment` |
| `TestS3AppliesTheACLDocumentOfAnotherObject` expects 501 for a public document | Intended (bug 284). Neither it nor the fuzz test shows that extra grants in a private document are refused. |
| The mock of `TestEdgeSkipsNoGatewayForTheFailedRetriesOfSlices` refuses retries with 403 instead of 502 | **Weaker.** Without a controller, gateways still answer 502. That is the open bug 3053, which has its own expected failure. |
| The new expected failures of bugs 148 and 269 run no command of the admin | Intended. They do not show that its certificate ever worked. |

The tester `reconnect` found that the scripts `history-failed-write-*` and `core-private-upload-revives-public-record` seem to leave no failed record any more, so they may pass without their trigger.
Its own script for bug 215 reached that state: 12 of 12 blobs became public at c227f37, and none after the fix.

The undo of the fixes of bugs 287, 3036 and 3049 turned three of their own tests into expected failures. Nobody else reviewed that.

## Two tests of a blocked etcd database

On two contended cores, `TestLeaderWithABlockedDatabaseTransfersItsLeadership` hung in two runs of four, and `TestMemberWithBlockedWritesReportsNoLeader` once timed out. The stacks of both hangs show the cause: the test locked the
database just before etcd wrote its cluster version, which holds the membership lock, and the test's own `Put` needs that lock to return. Both now wait for the version first; their limits are unchanged.
The first guess was that the product cannot replace such a leader either, since `MoveLeader` takes the same lock. `TestLeaderThatBlocksWhileItWritesTheClusterVersionIsReplaced` holds both locks, and the others do elect a leader.
