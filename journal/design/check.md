# Checking the promises on real processes

## Problem

The simulation has no real processes, sockets, disks or machines. [`gimbal-lab check`](../../docs/internals/check.md) covers those. Its
rules come from the documents, and it judges only what clients sent and received.

## What is promised, and what checks it

Rules and phases are those of the check. Names that start with `Test` are Go tests.

| Promise | Page | Checked by |
|---|---|---|
| A certified blob stays readable with up to `f` failed shards, in any epoch and during handover | promises | `unreadable` and `false_404` on every read; both `f` phases; the final read of every blob |
| A certificate means that the data is on disk | promises | The same rules after power loss of every machine |
| No wrong byte and no short body, for any number of failures | promises | `wrong_bytes`, `short_body`; four kinds of lie, `corrupt`, `all_nodes_lie` |
| A stream that fails is reset | HTTP API | `short_body` on streamed blobs; `TestShardsStopDuringAStreamedRead` |
| No 404 for a saved blob | promises | `false_404`, for reads and extensions through any gateway; `lie_absent`, `lie_stale`, `wipe`, `old_disk` |
| A read never hangs; overload is refused within 1 s, with `Retry-After` | promises | `hang`, `slow_refusal`, `missing_retry_after`; `overload`, `all_nodes_pause` |
| p99 stays below three times steady state | promises | Not here: the `launch` and `churn` scenarios |
| Writes succeed with `f` failed shards | promises | `unwritable` in both `f` phases, for uploads, extensions and deletions |
| Reads and writes continue without controllers | promises | `all_controllers_kill` |
| Controllers recover from lost or old disks | operations | `controller_wipe`, `controller_old_disk`, `all_controllers_wipe`; rotations must resume. That no epoch is signed twice is invisible to clients: `TestRandomRollbacks` |
| A deletion takes effect within 60 s, and no old disk undoes it | promises | `served_after_delete`; `old_disk`, `lie_stale` |
| A failed deletion or write undoes no later one | promises | `false_404`, `served_after_delete`. Few real deletions fail halfway, so `TestFailedDeletionDoesNotRemoveALaterCertificate` is the stronger test |
| A `ttl` never shortens a life; an expired blob gets 404 | HTTP API | `shortened_life`, `invalid_certificate`, `served_after_expiry` |
| An owner's request never affects another's reference, and a blob stays while any is live | concepts | `false_404`, `shortened_life`, `removed_expiry`, `revived_reference`, with three owners |
| A blob that was never public is served only to its owners, and no cache may keep it | promises | `served_private`, `cacheable_private`; `lie_stale`. At the edge: `TestEdgeNeitherCachesNorSharesAResponseToAToken` |
| An upload never changes a live reference's visibility | HTTP API | `changed_visibility`, `false_409` |
| `health` says within 30 s whether reads and writes work | promises | The six phases that compare it with a read and an upload in every partition |
| More than `f` empty or old disks cause 503, never 404 or a loss | promises | `most_disks_empty`, `half_disks_old` |
| Reads and writes depend only on the blob's own partition | promises | Not here, since every node owns shards of every partition: the simulation |
| Only eligible nodes gain slots | operations | `standby_gray` |
| An upgrade from format 1 fails no read, in any order, and can be rolled back | deployment | `--upgrade-from`, `--upgrade-order`, `--rollback` |
| An S3 request sees every acknowledged write; a crash loses no object and leaks no reference | S3 | `TestS3KeysAreLinearizableWhileProcessesCrash`, `TestS3SurvivesACrashAtEveryWrite`. Several instances: only the catalog's tests |
| A certificate verifies with only the cluster key | clients | `invalid_certificate`, on every certificate |
| A gateway with a slow clock serves no expired blob | promises | `served_after_expiry`; `TestGatewayClockThatIsBehindServesNoExpiredBlob`, `TestRestartedGatewayWithASlowClockServesOnlyLiveBlobs`, `TestOneLiarCannotKeepAnExpiredRecordLive` |
| A failed write leaves no partial blob | HTTP API | `wrong_bytes` and `short_body` on blobs with unknown outcome |
| One wrong clock deletes no saved blob (I4) | promises | Blobs with a 6 h `ttl`, under clocks that are wrong by days |
| A full disk refuses writes, serves, and recovers unaided | runbooks | `full_disk`; a real full file system, with a restart while full |
| Repair, handover and restarts finish unaided | protocol | `handover_complete` within 2 minutes before each phase; no process may exit |
| Fills are verified and honour deletions | gateway | The same rules, but only `overload` and `slow_uplink` turn fills on, so there are few |
| I1 to I3 and I5 to I8 | protocol | Only through their effects. The simulation checks them directly |
| Ranges | HTTP API | Single ranges here. Headers, HEAD and several ranges: `TestRangeAndConditionalHeaders` |
| Space returns after deletion and expiry | promises | No rule: `TestCompactionReturnsSpaceUnderConcurrentReads`, `TestGarbageBeyondTheMemoryLimitIsSwept`, `TestUncommittedPairsAreInvisibleAndCollected` |
| Signed tokens, blocks, revocations, the edge | operations, edge | [The stale and block phases](check-stale-state.md) |
| Backup, restarts without a failed read | operations, deployment | Not here: `test/e2e` |
| Reads continue with only `f + 1` shards | promises | Not here: `TestReadSurvivesTwoThirdsOfShardsUnavailable` |
| A restart of everything with `f` shards down does not deadlock | protocol | `all_processes_kill` restarts all shards; `TestClusterRestartsWithoutTheControllerAndFShards` |
| The deleting gateway stops serving at once, and streams end too | HTTP API | Not here: `TestWritesTakeEffectAtOnceOnTheSameGateway`, `TestCachedStreamEndsAfterADeletionOrBlock` |
| Retries cost the nodes one read; slow clients cannot exhaust memory | gateway | Not here: `TestRetriesCostTheNodesOneRead`, `TestStalledClientsCannotTakeTheMemoryOfOthers` |
| Handover yields to reads, but keeps a floor | bandwidth | Not here: `TestHandoverFillsUplinkWithoutDelayingReads`, `TestHandoverKeepsItsFloorUnderConstantReads` |
| An unsafe rotation is split; at most a third of the nodes is evicted; liars are quarantined | operations | Not here: `TestLargeRotationIsSplitOverEpochs`, `TestEvictionTakesAtMostAThird`, `TestLiarsAreQuarantined` |
| A node cannot write a record or change a committee | promises | Not here: `TestNodeCannotWriteARecordOrChangeTheCommittee` |
| Pairs survive a lost index; existing disks stay readable | disk format | Not here: `TestPairsSurviveTheLossOfMostIndexes`, `TestClusterStartsFromEveryFixture` |
| The ID is plain BLAKE3; a blob takes about 4.5 times its size | README | `invalid_certificate`; `TestIDMatchesAnIndependentBLAKE3`, `TestStoredBytesMeetTheTargets` |
| Clients verify, retry and resume | clients | Not here: the tests of `client` and `web` |

## Does it catch a broken product?

Each build had one rule removed or changed.

| Change | Result |
|---|---|
| Stripes are not verified | 47 `wrong_bytes` in 100 s |
| Three absent shards suffice for 404 | 18 `false_404` in 100 s |
| No fsync of segments or commits | 16 `unreadable` after two power losses |
| A read is refused after 3 s, not 0.9 s | **Missed** in 100 s: no read was refused at all. With the new phase `all_nodes_pause`: 6 `slow_refusal` |
| A write needs `2f + 2` shards | **Missed** twice. Liars among the `f` failed shards still acknowledge, which led to `f_owners_down`; and 17 nodes had no subset that owned exactly 21 shards in the worst partition. With 18 nodes: 3 `unwritable` |

## What it found

1. **A late refusal.** A read that had queued for admission and then received its record, but no stripe, was refused as
   `overloaded` after up to 1.77 s, because the record counted as progress. It first appeared by accident, when nodes with
   slow clocks called collected blobs live. The `overload` phase was added to reproduce it (3 violations in one phase). Now
   only stripes count as progress.
2. **A certificate that had already expired.** A gateway whose clock was 3 days behind answered 201 for a 6 h `ttl`, and the
   blob was gone at once: 96 `invalid_certificate`. Votes now carry the node's clock, and a `ttl` counts from the later of the
   gateway's clock and the time that `f + 1` shards have reached. The committee's start time would have needed no new field,
   but it lags by up to an epoch and trusts one clock.
3. **Repair starved by other processes' CPU use.** With three checks on one 8-core machine, a wiped node was not whole after
   3 minutes: the CPU governor held it at 128 KB/s. Its protection against pressure that copies do not cause had been tested
   only with constant pressure; each dip of a noisy one reset it. Time at the lowest limit now counts cumulatively and doubles
   that limit. In a model with log-normal pressure, the rate rose from 0.18 MB/s to over half of the link's 6 MB/s.
4. **Such a gateway served expired blobs** until the nodes collected them. Asking a quorum would cost every read a lookup. The
   committee's start time as a lower bound lags by up to an epoch, and one fast controller clock would make every read of an
   expiring blob need a lookup. Now a gateway samples the time that `f + 1` shards have reached, with one lookup a minute, and
   advances it by its monotonic clock, so a later jump of its wall clock has no effect either. That version still served before
   its first sample, which after a power loss of everything failed until the nodes had synced: 7 violations, all within 6 s of a restart.
   Since `159c912`, the nodes vote on every blob with an expiry until there is a sample, and the first sample needs only `f + 1`
   shards and no synced index. A code review, not a run, then found that a liar among so few could report a clock that overflowed
   and made expired blobs live; `bbb0f57` caps the time. The test of each fix fails without it.
5. **Outside the fault model:** with every node's clock 3 days ahead, extensions of live blobs got 404 (61 times). Reads did
   not, and nothing was deleted.
6. **A false alarm.** After the controllers' clocks jumped back, `status` reported lost blobs for a while. The seven that one
   machine's logs named had all expired minutes earlier: under I4 the earlier start time made collected blobs needed again.
   With seed 3003, nodes whose own clock was behind logged the same for 21 blobs, and with seed 3006 for 16, all expired.
7. **Another false alarm.** A run without faults had 12 `false_404`, each 1 to 59 ms before the blob's expiry by the checker's clock.
   The expiries in the certificates showed that clock to be 60 to 97 ms behind the cluster's. The rule is unchanged; the checker's
   clock was advanced by 100 ms for the later runs.
8. **A fill and a hedge both waited 600 ms** (simulation seed 520252: 4 shards, one node paused). The hedge delay of both
   gateways was at its maximum, which equalled the fill's timeout. So the home hedged 2 ms after the other gateway had given up. That one
   then met a missing pair and the paused node, and refused the read at 0.8 s. `9fc14dd` caps the delay at 250 ms outside
   overload. That narrows the failure, but waits can [still add up](../../docs/limits.md#reads) to 0.8 s. The seed now passes even
   without the cap, since other changes altered its schedule. The evidence is `TestSlowRepliesInThePastDoNotPostponeAHedge`, which
   fails without the cap, at 604 ms.
9. **Not fixed: extensions wait for handover.** With seed 3003, the gateways twice lost one of the five node machines for 12 s, while
   an epoch began every 2.6 s. Three extensions got 503 after 10 s, with 40 to 43 shards counted as stored and 30 to 39
   acknowledged, of a quorum of 43. In the second partition, every upload and read of a saved blob succeeded, and two reads of expired
   blobs got 503 just after an epoch began. The likely cause, from the code and not reproduced: an extension sends no slivers, so a new owner
   acknowledges only after its copy, and each epoch voids the acknowledgements. No rule covers this; it was found in the gateways' logs.
   With seed 3006, no request failed in the partitions. But while one machine's file system was full for 30 s, two extensions got 503, with 36 and 38
   shards acknowledged, as did six reads of deleted or expired blobs. No upload or read of a saved blob failed then.

## Runs

These are the runs of format 1; [reference-check.md](../reviews/reference-check.md) has the later ones.

| Build | Run | Result |
|---|---|---|
| Before the fixes | Separate machines: power loss, partitions, wrong clocks on one machine's nodes and on controllers | 0 violations |
| The same, nearly | Separate machines: wrong clocks on each gateway, and on all nodes | 410 violations: findings 1, 2, 4 and 5 |
| `5b7a4af` | Separate machines: a slow gateway clock, a full disk, power loss during recovery, slow clocks on all nodes, a clock 10 days ahead on the controllers and one machine's nodes | 89 `served_after_expiry` (finding 4) |
| `7bca75d` | 200 epochs, seeds 22 to 26, two at once | 0 violations |
| `55126a6` | 200 epochs, seeds 31 to 33, three at once | Seed 32 did not recover (finding 3); the others were stopped |
| `cf82a4c` | The same again | 0 violations, all recovered |
| `e53026d` | 200 epochs, seeds 1001 and 1002; separate machines, seed 1003 | 0 violations. The slowest `unavailable` took 1.5 s |
| `e53026d` | Separate machines, seed 1004: one gateway's clock 3 days behind throughout | 250 `served_after_expiry` (finding 4), no `invalid_certificate` |
| `afd6e9e` | 200 epochs, seed 1005; separate machines, seed 1006 | 0 violations |
| `85b5652` | 200 epochs, seed 1007; separate machines, seed 1008 | 0 violations |
| `b12d40a` | 200 epochs, seed 2001 | 0 violations |
| `00c4fd0` | 200 epochs, seeds 2002 and 2003 | 0 violations in 126,643 requests. The slowest 503 took 1.45 s |
| `00c4fd0` | Separate machines, seed 2004: rotations only, since the faults were not started | 12 `false_404` (finding 7) |
| `00c4fd0` | Separate machines, seed 2005: five power losses, one-way partitions, a full file system across a power loss, and clocks 3 days ahead and behind on one machine's nodes, all controllers and both gateways | 0 violations in 46,848 requests and 175 epochs |
| `00c4fd0` | Simulation, seeds 510001 to 514000 | All pass |
| `b82d237` | 200 epochs, seed 2006 | 0 violations in 65,449 requests |
| `b82d237` | Separate machines, seed 2007: one gateway's clock 3 days behind throughout, and two power losses | 7 `served_after_expiry` in 19,541 requests (finding 4) |
| `b82d237` | Simulation, seeds 520001 to 521500 | 520252 fails (finding 8) |
| `1e658ad` | 200 epochs, seeds 3001 and 3002, both at once | 0 violations in 131,995 requests |
| `1e658ad` | Separate machines, seed 3003: one gateway's clock 3 days behind throughout, and five power losses | 0 violations in 38,267 requests; finding 9 |
| `1e658ad` | Simulation, seeds 530001 to 535000 and 520252 | All pass |
| `43a42b5` | 200 epochs, seeds 3004 and 3005, both at once | 0 violations in 120,883 requests |
| `43a42b5` | Separate machines, seed 3006: the kinds of fault of seed 3003, and a full file system | 0 violations in 37,951 requests; finding 9 |
| `43a42b5` | Simulation, seeds 540001 to 543000 | All pass |
| `efb8666` | 200 epochs, seeds 3007 and 3008; simulation, seeds 550001 to 552000 | 0 violations in 136,526 requests; all pass |
| `f93127d` | 200 epochs, seeds 3009 and 3010; simulation, seeds 560001 to 562000 | 0 violations in 121,256 requests; all pass. One `unavailable` in `overload` took 1.67 s, for a reason that was not established |
| `f93127d` | Separate machines, seed 3011: the kinds of fault of seed 3006 | 0 violations in 34,165 requests; findings 6 and 9 |

## The check of `d074020`

A model that had written none of the changes after `e9b053d` read those to the protocol, the store, the transport and the read path, and then ran new seeds.
It did not read the lab's changes. It found no loss, no wrong answer and no loosened test, but these defects, all fixed before `d074020`:

| Found by reading | Fix |
|---|---|
| Any failed repair could take `f + 1` shards as proof that a saved blob had no certificate. That would have hidden its later loss. | [`a720f68`](rare-failures.md#a-failed-upload-that-was-reported-as-lost) |
| After a disk had hung for 60 s in a background request, all repair waited 180 s more while clients read. The first test of this passed, because its reads took no time and so did not count as using the disk. | `08f8a0c` |
| A fill looped without waiting if two records of a blob differed in size. | `3906acc` |
| A deferred fetch with a known record left the admission window, and still requested all its slivers. | `601fae8` |
| Gateways connected to each other only once links were the limit, which is when a launch begins. | `bf91042` |

No run failed, and none was repeated.

| Build | Run | Result |
|---|---|---|
| `6ffbce4` | Separate machines, seed 9541: four power losses and a partition; seed 9542: one phase, and 6 faults of S3 | 0 violations; 16,319 requests with 9541 |
| `54aa37b` | One machine for 600 s, seed 9543; an upgrade with `--rollback`, 9544; S3, 9545 | 0 violations in 83,817, 28,217 and 8,230 requests |
| `d074020` | Seeds 9551 to 9559, in the next table | 0 violations in 295,683 requests and 13,571 to S3 |
| `ad24ac3` | Seeds 9561 to 9569, as in [their table](#the-check-of-ad24ac3) | 0 violations in 268,198 requests and 10,340 to S3 |

| | One machine | Each phase once | Separate machines | Upgrade from `40aec3d` |
|---|---|---|---|---|
| Seeds, duration | 9551 and 9552, 480 s each | 9553, 9554 | 9559, 330 s | 9555 to 9557 |
| Faults | 280 random, 28 phases | 15 phases | Listed below | Two orders by role, and a random one with `--rollback` |
| Last epoch | 151, 170 | 6, 11 | 133 | 7 to 13 |
| Requests | 152,936 | 39,305 | 51,041 | 52,401 |
| Certificates | 21,312 | 3,843 | 8,089 | 10,793 |
| Writes with unknown outcome | 773 | 231 | 21 | 0 |
| Reads of saved blobs (attempts that failed) | 79,321 (1,575) | 24,986 (766) | 23,606 (25) | 31,073 (0) |
| Reads of private blobs by others | 16,230 | 3,406 | 8,084 | 801 |
| Verdicts checked | 12 | 8 | | |
| Slowest 503 of a read | 0.82 s | 0.82 s | 0.81 s | |
| Violations | 0 | 0 | 0 | 0 |

The simulation then found two defects in `d074020` that these runs had missed: a release after a blob's records had changed, and
[a power loss during a start](rare-failures.md#a-power-loss-during-a-start-that-destroyed-the-index). So the whole check was run again, with new seeds, on `ad24ac3`.
It cannot confirm the second fix, because the virtual machines do not reorder the changes of a directory.

The runs on one machine shared 8 cores in pairs. A random run does not reach every phase, so two runs named all 15.

`--upgrade-from` injects no fault. So the separate machines now start with `40aec3d`, and are upgraded one at a time under a script that uploads and reads,
with a rotation and a power loss of all five while the versions are mixed. With seed 9559, 15 of its 3,909 reads failed, with 503 or without a response; it does not retry,
and each gateway was restarted. None got 404 or wrong bytes, and all 662 blobs were intact through both gateways after the fault check. With seed 9569, 17 of 3,972 failed, and all 692 blobs were intact. The script is not part of the repository.

The S3 runs used SQLite and one instance. No run had clocks that were behind on nodes, or wrong on controllers.

## Why reads of saved blobs fail

An earlier version reported only that 1.4% of attempts failed. Each failure is now attributed to the phase, or the fault of
its own gateway, that it overlaps. In one run of 200 epochs, 1,127 of 44,733 attempts failed:

| Cause | Attempts |
|---|---|
| 503 during `overload` | 808 |
| No connection, because the gateway had been killed | 269 |
| 503 while every node was paused or lying | 39 |
| 503 from a partitioned gateway | 11 |
| Faults of nodes within `f` shards, or of controllers | **0** |

With seeds 3004 and 3005, 5.0% of the attempts failed: 3,135 during `overload`, 416 in the other phases that allow refusals or at a
faulty gateway, and again none otherwise. Seed 2006 had 2.9%.

## Wrong guesses

- The first scheduler rotated every 0.7 s without a break. It passed 200 epochs on two seeds, but injected only 17 and 13
  faults: sources accumulated until no node could fail within `f`. Rotations now stop while the next fault is 4 s overdue.
- Random faults of 4 s cannot show that a cluster serves *during* a fault, since a client retries for 30 s. Hence the phases,
  which hold their faults until the requests have succeeded.
- TLS was expected to break under clock skew. It did not, because certificates are backdated by 30 days.

## Limits

- Two earlier limits are gone: 2 s for an `unavailable`, and a failed deletion that excused every later 404. [The later phases and rules](check-stale-state.md) have their own.
- The virtual machines' power loss drops unsynced data, but tears no 4 KiB block, and any fsync saves all creates and renames.
  The simulation's disk is stricter about directories.
- The check does not measure memory, and its 200 extra clients are not the thousands of connections that `43a42b5` is for.
- Nodes lie to gateways and peers, but not to the controller, and forge no acknowledgement. The simulation does both.

## Violations, faults and phases

As of `d74b435e`. [The manual](../../docs/internals/check.md) has the outline.

A write without a definite answer may take effect at any later time, but may not undo a write that began after it ended.
A write that gets 404 or 409 has no effect on a live reference.
The time limits exclude gaps of over 75 ms between a gateway's answers to `/healthz`, which is polled every 25 ms.

| Violation | Meaning |
|---|---|
| `wrong_bytes`, `short_body` | A body differs from the content, or ends early without a transport error. |
| `false_404`, `unreadable` | A blob gets 404, or is refused for 30 s, although the caller may see a certified reference that has not expired and cannot have been deleted. |
| `served_after_delete`, `served_after_expiry` | Content is served 60 s after the deletion, or over 100 ms after the expiry, of the last reference. |
| `served_after_404` | Content is served 60 s after a 404 that no upload, and no deletion in progress, can have undone. |
| `served_private`, `cacheable_private` | A private blob is served to a caller without a reference, or without `Cache-Control: private, no-store`. |
| `invalid_certificate` | A certificate has a bad signature, ID, size or expiry. |
| `shortened_life`, `removed_expiry` | A reference expires before its earlier certificate, or never, although its owner did not ask for that. |
| `revived_reference` | A request without content certifies a reference that is not live. |
| `changed_visibility`, `false_409`, `missing_409` | An upload changes a live reference's visibility, gets 409 without a conflict, or publishes its owner's private blob by default. |
| `unwritable` | An upload that must succeed is refused for 30 s. |
| `hang` | A read gets no byte for 11 s, or takes 30 s. |
| `slow_refusal` | A read gets 503 after more than 1 s. |
| `missing_retry_after`, `unexpected_status` | A 503 lacks `Retry-After`, or the status is not one that the request allows. |

The cluster has 18 nodes, 2 standby nodes, 3 gateways (one without a cache), an edge, which gets a quarter of the requests, and 3 controllers, with 64 shards and 4 partitions.
A rotation starts about every 0.7 s, without waiting for the previous handover. [Leases](../../docs/internals/whole-copies.md#leases) so last seconds, and the edge is too near to ask for any: the [simulation](../../docs/internals/simulation.md) tests those.
`--layout lean` sets the first [storage layout](../../docs/operations.md#storage-layout), and `--convert` switches it every 6 s.

| Random fault, for up to 4 s | Effect |
|---|---|
| `kill`, `pause` | SIGKILL or SIGSTOP. |
| `partition` | Packets to or from all addresses, or a random half, are dropped in one direction or both. |
| `cut_from_ROLE`, `cut_to_ROLE` | A firewall stops the connections from, or to, every process of one role. All others work. |
| `slow_uplink` | The node sends 0.5 Mbit/s. |
| `wipe`, `old_disk` | A restart with an empty disk, or with an earlier copy of it. |
| `corrupt` | A restart with changed bytes in half of the files, and then a wipe. |
| `full_disk`, `failed_disk`, `hung_disk` | Every write fails with `ENOSPC` or `EIO`, or blocks. Heartbeats continue. |
| `lie_bits` | A flipped bit in each reply's payload, and in some headers. |
| `lie_absent` | The node claims a fresh and empty index, and tells former owners to delete everything. |
| `lie_stale` | It omits new blobs, and presents the oldest record of the others as live and public. |
| `lie_metadata` | It sends forged records, and the records, proofs, metadata and slivers of other replies. |
| `controller_…`, `gateway_…`, `edge_…` | One process of that role is killed, paused, partitioned or cut. A controller also gets `wipe` and `old_disk`. |

| Phase | Faults | Requirement |
|---|---|---|
| `f_shards_fail` | Random node faults on exactly `f` shards, during a handover | Every gateway stores and reads blobs. |
| `all_controllers_kill`, `all_controllers_wipe` | No controller runs; they return with or without their disks | The same |
| `f_owners_down` | The owners of exactly `f` shards are killed or paused | The same, and a right verdict |
| `f_owners_pause_in_handover` | They are paused, and a rotation starts | No request of any kind is refused. |
| `standby_gray` | The standby nodes are cut off or have bad disks | A rotation gives them no slot. |
| `half_owners_down`, `most_owners_down`, `half_owners_gray` | 50% or 80% of the owners are down, cut off or have bad disks | A right verdict |
| `most_disks_empty`, `half_disks_old` | 80% restart on empty disks, or 50% on old ones, until the real ones return | The same |
| `all_nodes_pause`, `all_nodes_lie`, `all_processes_kill` | As named | Only the rules |
| `overload` | Every uplink is slow, and 200 more clients read | The same |
| `abandoned_writes`, `abandoned_edge_writes` | A gateway or the edge is paused. Clients time out there with a deletion, an upload or a `publish`, and send conflicting writes to another. | The same |

A verdict is right if, within 30 s, `health` in `gimbal status` agrees with a read and an upload in every partition, and
`spare_shard_count` is `f` less the shards that the check has broken.

## The check of `ad24ac3`

All runs were on virtual machines, and each passed at its first attempt.

| | One machine | Each phase once | Separate machines | Upgrade from `40aec3d` |
|---|---|---|---|---|
| Seeds, duration | 9561 and 9562, 480 s each | 9563, 9564 | 9569, 330 s | 9565 to 9567 |
| Faults | 230 random, 23 phases | 15 phases | Listed below | Two orders by role, and a random one with `--rollback` |
| Last epoch | 134, 122 | 6, 11 | 133 | 7 to 13 |
| Requests | 130,942 | 35,817 | 50,281 | 51,158 |
| Certificates | 18,796 | 3,818 | 8,077 | 10,487 |
| Writes with unknown outcome | 468 | 238 | 15 | 0 |
| Reads of saved blobs (attempts that failed) | 65,233 (325) | 21,563 (563) | 23,794 (28) | 30,655 (0) |
| Reads of private blobs by others | 14,805 | 3,404 | 7,637 | 808 |
| Verdicts checked | 14 | 8 | | |
| Slowest 503 of a read | 0.81 s | 0.82 s | 0.81 s | |
| Violations | 0 | 0 | 0 | 0 |

On one machine, every failed read of a saved blob met a fault of its own gateway, or a phase that allows refusals.

The separate machines were five with four nodes each, three of which also ran a controller, two gateways and the checker, with the default 64 shards
and 256 partitions, and `--upload-period 50ms --large-upload-period 10s`. The cluster had been created by `40aec3d` and upgraded under load.

| Fault | Extent |
|---|---|
| Power loss, which drops unsynced writes | All five machines six times, twice together with the gateways and once within a second of a restart; one of them once more |
| A machine cut off for 12 s | One way from the other nodes, one way from the gateways, and entirely |
| A clock wrong by three days | A gateway's behind for 60 s; one machine's ahead for 40 s |

The S3 history of `GIMBAL_S3_HISTORY=9568,120` had 10,340 requests, and was linearizable.
