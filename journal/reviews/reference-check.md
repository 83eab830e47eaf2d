# Checking references, health and upgrades

## Problem

The [fault check](../design/check.md) and the [simulation](../design/simulation.md) each had a model of one blob with one state. References give a blob
several owners, expiries and visibilities, and the promises grew by a health verdict, an upgrade and S3. The rules had to come from the
specification, before the code existed, and be the same in both places.

## Options for the model

| Option | Result |
|---|---|
| A linearizability checker (Porcupine) | Not built for blobs. Reads may be 60 s stale, so they are not linearizable, and a failed write is ordered before later successful ones but takes effect at any time. Both would need extra pseudo-operations per request. It fits S3 keys, and checks those. |
| Bounds per reference: what certainly holds during a request, and what may | Chosen (`internal/lab/history/model.go`). It needs no search, and names the earlier write that a response contradicts. It leaves some races open, such as an upload that overlaps a deletion. |
| Only the simulation's view of every record | Decides those races, but cannot run against real processes, and shares the product's idea of a generation. It stays as a second set of checks. |

One rule needed more than a single write: a blob is saved during a read if references that overlap in time cover it. Without that, the
schedule that requires equal digests for a 404 passes on a broken product.

## Does it catch a broken product?

Each mutation removes one rule (`simulate --mutation`). Random seeds alone would have missed half of them.

| Mutation | Of 16 seeds | Directed tests |
|---|---|---|
| `private`: every record is visible | 13 | 6 |
| `unknown-deletion`: no tombstone for a reference that is not found | 16 | 7 |
| `deletion-bound`: deleting all references ignores their generations | 10 | 2 |
| `cache-audience`: a private result is cached as public | 2 | 3 |
| `claim-quorum`: one fresh shard suffices | 1 | 2 |
| `pending-pair`: pairs are collected under a pending reference | 1 | 1 |
| `fetch-audience`: a read joins the fetch of another audience | 1 | 0, so one was added |
| `kind-reservation`: only tombstones reserve their generation | 0 | 4 |
| `fallback`: a deleted reference falls back to that of format 1 | 0 | 1 |
| `absence-digest`: a 404 ignores the digests | 0 | 1 |
| `lease-revocation`, `lease-audience`: a copy's lease is not revoked, or serves anyone | 0 | 2, 1 |

After the redesign, two older mutations were no longer caught. Lookups now return reservations, so only a commit that races one needs the
node's refusal; `TestCommitBelowAReservationIsRefused` is that race. `release-recheck` removed only the second of two checks.

The S3 test fails when `If-None-Match` is not checked again at the commit.

## What it found

1. **A private blob served publicly,** by reading the code and then in `TestLeaseOfAFailedExtensionEndsWithTheReference`. A copy's lease took
   the highest record of a lookup, which one liar held from a failed extension. It outlived the reference and a later private upload.
2. **Empty mounts during a handover stopped the cluster for good** (3 of 300 seeds with the new fault). Former owners had no partition to
   sync, so their empty stores advanced the counters, and the real disks, which were the only voters, came back as old.
3. **`degraded` while every read failed** (2 of 200 seeds). All gateways were cut from most nodes, so each was taken for the isolated one.
4. **A controller panic** (2 of 3,500 seeds): the planner met a node that was both activated and announced as leaving.
5. **Half of a cluster evicted,** one node after the other, since unfinished evictions did not count towards the third.
6. **Refusals after 1.02 to 1.17 s** (5 of 900 seeds) for a blob of one stripe, because any reply restarted the timeout.
7. **A store that was not durable at all** (1 of 14,000 seeds). The first start on a full disk created its directory but failed to sync the
   parent. The next start found the directory and skipped that sync, so a power loss would have dropped everything acknowledged since.
8. **A busy loop in the collector** (3 of 2,000 seeds hung): a delay below 1 ms was rounded down to "due now".
9. **503 although `f + 1` shards served the blob,** one of them as a former owner (1 of 2,000 seeds): a lookup ignored later statuses.

## Wrong guesses

- A 409 was taken to mean that the upload had no effect. A concurrent `publish` can find the reference that the upload has begun to commit,
  and the upload's retry then conflicts with it (2 of 2,000 seeds). That is what a client sees after a 503 and a retry, so the model allows it.
  Likewise a `publish` that races a deletion can make the blob public for a moment and then answer 404 (2 of the first 8,000 final seeds).
- Within `f` failed shards, every read was required to get a definite answer. One that overlaps the deletion of its blob can lose its slivers.
- The verdict was required to equal what clients get. During a handover it may be more cautious: a node can hold the blobs that the check
  reads without being known to hold all others.
- Convergence ignored the pairs of expired blobs, so an undetected corrupt one was blamed on the product once the blob was uploaded again.
- Three more rare failures were the checker's own: a former liar in quarantine rightly lowers the verdict; a controller that is wiped cannot
  recover an epoch that was signed while every node ran on another disk; and the simulated file system never persisted a removal whose
  directory sync had failed.
- Silent shards in a handover caused no refusal in the simulation even before that was fixed: its load never fills the admission queue.
  Only real processes showed it, with 30 refusals in 8 s, so the phase `f_owners_pause_in_handover` is the test.

## The final run

The fault check found no violation in 185,004 requests, on one machine, on separate ones and during upgrades. Before it, over 30,000 seeds ran on earlier commits. Of the 20,000 final
seeds, eight failed. Three were the product's: 609966, 618061 and [613618](../design/rare-failures.md). The other five changed the checks, and
pass since:

| Seeds | History | Change |
|---|---|---|
| 600495, 605073 | A `publish` took effect before its 404 | Allowed if it overlaps another write of its reference; now a stated limit |
| 613359 | A gateway that had just crashed, and so reached no node, answered from a stale one | Only the bytes of such a response are checked, as before references |
| 610882 | An upload and a deletion overtook each other for 60 s, under delays of up to 5 s | A write that outlasts its client has no answer, as in the fault check |
| 610043 | The controller's clock was 60 s behind, so an expired blob was needed again and its former owner kept it | The simulation starts another epoch if a cluster has not converged a minute after that fault |

Seed 609966 passes since the salvage skips a missing segment. For 618061, `f + 1` shards that deny a blob now veto a read from stale ones
(`TestStaleShardsCannotServeABlobThatEnoughShardsDeny`). The first version of that rule counted only denials with one epoch and digest, and the seed
still failed. It passes since all count.

`f_owners_pause_in_handover` failed in one of the seven runs on the final product, on a machine whose load average was above 40. The
likely cause, not established: with exactly `f` shards silent, a 404 needs every new owner, whose acceptance can take longer than a read's 0.8 s.
[A later entry](../design/rare-failures.md#a-404-with-f-shards-silent-in-a-handover) follows that up.

## The independent check

Somebody who had written none of the code reviewed every loosened check, and then ran new seeds.
These are the figures of the fault check; [check.md](../design/check.md#the-check-of-d074020) has the next one.

| | One machine | One machine | One machine | Separate machines | Upgrade from `40aec3d` |
|---|---|---|---|---|---|
| Commit | `9338d52` | `9338d52` | `71a2f48` | `9338d52` | `9338d52` |
| Seed, duration | 9421, 600 s | 9422, 600 s | 9422, 600 s | 9451, 330 s | 9431 to 9433 |
| Faults | 143 random, 14 phases | 120 random, 12 phases | 130 random, 13 phases | Listed below | Two orders by role, and a random one with `--rollback` |
| Last epoch | 143 | 199 | 166 | 92 | 7 to 13 |
| Requests | 83,826 | 84,964 | 79,617 | 51,550 | 52,253 |
| Certificates | 12,381 | 11,599 | 12,478 | 8,402 | 10,943 |
| Writes with unknown outcome | 333 | 405 | 351 | 265 | 0 |
| Reads of saved blobs (attempts that failed) | 41,959 (721) | 42,837 (720) | 39,453 (693) | 23,312 (54) | 31,219 (0) |
| Reads of private blobs by others | 9,581 | 10,936 | 9,833 | 8,136 | 734 |
| Slowest 503 of a read | 0.81 s | 1.52 s | 0.82 s | 0.81 s | |
| Violations of the rules | 0 | **1** | 0 | 0 | 0 |
| Other failures | 0 | 0 | **1** | | 0 |

The violation was a `false_404` while every node lied. The promises allow that, and `71a2f48` removes its cause. The other failure was the
check's own: its last verdict expected `healthy` while a liar was still in quarantine. With that corrected, seeds 9422 and 9441 passed 480 s on `2a3b88f`. On one machine, every failed read of a saved blob
met a fault of its own gateway, or a phase that allows refusals. Seed 9424 passed four phases on `71a2f48`, among them `all_controllers_kill`, which the runs above did not reach.

The separate machines were five with four nodes each, three of which also ran a controller, two gateways and the checker, with the default 64 shards
and 256 partitions, and `--upload-period 50ms --large-upload-period 10s`. All five lost power, and with it their unsynced
writes, five times, twice together with the gateways, and one of them once more. A machine was cut off three times for 12 s: one way from the other nodes, one way from the gateways, and
entirely. The clocks of a gateway and of three other machines were three days ahead or behind for 30 to 100 s.

The S3 history of `GIMBAL_S3_HISTORY=9441,120` had 15,356 requests on `9338d52`, and was linearizable.

### Loosened checks

| Change | Judgement |
|---|---|
| An upload may take effect before its 409 | **Too loose.** After any overlap or any earlier 503, a refused public upload counted as publishing a private blob for good. It no longer does while the reference is certainly private. |
| Only the bytes of a crashing gateway's response are checked | **Too loose.** Being cut off excuses a deleted blob, not a private one. Some record must now be visible to the caller. |
| A `publish`, a new reference or an extension may take effect before its 404 | Accepted as a stated limit, with the gap under [Limits](#limits). |
| A read that overlaps a deletion, or of a failed upload without content, may get 503 | Accepted: reads of saved blobs are judged first. |
| A write that outlasts its client has no answer | Accepted: it is still a violation within `f` failed shards. |
| The verdict may be cautious in a handover, or after a lie | Accepted. The promises did not mention the first, and now do. |
| A partitioned or paused node cannot report a deletion | Accepted: every honest node that acknowledged it must be unreachable, which is more than `f` shards. |
| Another epoch after a slow controller clock; a directory sync after a minute; waiting for damaged pairs and missing files; deleting all references only once format 2 is confirmed | Accepted: the same end state is required. |
| The S3 crash test repeats a request | Accepted: only after a 503. |
| `TestUndecidedLookupSeesAConcurrentWrite` has silent nodes instead of refusing ones | It follows a change of the product. With more than `f` shards refusing, that read now gets 503 at once, which the promises allow. |

### Failures

None lost a certified blob or returned a wrong byte.

| Run | Failure | Outcome |
|---|---|---|
| Simulation 912707 | The one stale node served a deleted blob, while the others were down or paused | A stated limit. The check now counts a pause. |
| Simulation 914143 | An extension took effect before its 404, so a concurrent new reference had no expiry | Now a stated limit |
| Simulation 902721 | A repair did not end in three minutes | [Fixed later.](../design/rare-failures.md#a-repair-that-waits-for-a-silent-holder) The guess was a call to a silent holder, whose timeout is minutes for a large blob. `a485987` asks recovered holders again meanwhile, and the seed still failed. |
| Simulation 905050 | A failed upload is reported as lost | [Fixed later](../design/rare-failures.md#a-failed-upload-that-was-reported-as-lost) |
| Check 9422, `9338d52` | A 404 for a saved private blob in `all_nodes_lie` | A vote with an invalid visible record counted as "absent". Fifteen such phases (seed 9423) had 4 `false_404` before `71a2f48`, and 0 with it. |
| Check 9422, `71a2f48`; both runs of 9423 | The last verdict was `degraded` | The status was right: the run ended just after a lie, and the check did not end that quarantine. It now does, and 9423 passes. Seed 9422 was not run again. |
| Rotation 9403, `9338d52` | One of 200 rotations moved nothing and had no reason | 1.4 s after an early epoch, the planner found no available node. Since `2a3b88f`, its error is the reason. |

With seed 9422 on `9338d52`, one 503 took 1.52 s. The rules allow that, since a client cannot see progress. [A later entry](../design/rare-failures.md#one-503-after-152-s) has the likely cause.
On the separate machines, the nodes whose clock was three days behind logged 470 times that a blob could not be rebuilt, all under that clock. No blob was lost afterwards.

| Unattended rotation, `9338d52` | 9401 | 9402 | 9403 |
|---|---|---|---|
| Of 200 rotations, those that moved 5% of the slots | 185 | 183 | 156 |
| Failed reads | 0 of 59,511 | 0 of 59,492 | 0 of 59,943 |
| Failed uploads | 0 of 1,417 | 0 of 1,417 | 0 of 1,428 |
| Fullest disk | 90.2% | 89.9% | 89.5% |
| Bytes copied per byte that changed owner | 1.10 | 1.10 | 1.09 |

On `2a3b88f`, seed 9403 passed: 180 such rotations, no failure in 59,559 reads and 1,418 uploads, 89.9% and 1.14. The planner did not fail in that run, so it does not test the fix.

## Limits

- The simulation's disks cannot hang, because a goroutine that waits for a mutex stops virtual time. Only real processes have that fault.
- In the model, the effect of a new reference that got 404 in a race with a deletion never ends. Only the simulation, which sees every record, would notice if it outlived the deletion.
- The fault check ends the quarantine of any node, so it would miss that of an honest one. The simulation checks that.
- The S3 test has one instance and SQLite.
