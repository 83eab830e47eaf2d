# Write intents

The fix of bugs [450](../bugs/bug-450-extension-revives-expired.md), [458](../bugs/bug-458-addition-revives-deleted-blob.md) and [5380](../bugs/bug-5380-write-above-delayed-deletion.md), built for format 3.
Later sections have the fix of [7304](../bugs/bug-7304-private-upload-revives-a-hidden-public-record.md), and a design for [215](../bugs/bug-215-failed-write-applies-in-part.md), which is not built. The models are in `test/models`.

A failed extension or addition can leave its record on a silent or lying node, which reveals it after a 404. Release 81d8f49 remembers the doubt in memory, and ends it by
asking each other. The first sketch made the doubt a durable record, which any higher record replaced. The search refuted that sketch in 10 steps.

## Rules

1. **Intent.** A write with a precondition that signs a new record first signs an *intent* with that record's reference, rank and exact expiry. That covers an extension, an addition,
   and a publication or certificate request that starts a generation. The commit lock carries it. It is durable, and syncs and handovers carry it.
2. **In time.** An authoritative owner stores the intent and then checks the precondition. It votes *in time* if the reference is live in its index (for an addition, if the caller can read the blob), or if
   the precondition is unexpired and the index has neither it nor a record that replaces it. The gateway signs the record only after `2f + 1` shards of one epoch have voted in time.
3. **Abstention.** A node does not call the blob or the reference absent to an audience of an *open* intent. An intent is open until its own expiry, its withdrawal or its settlement.
   No commit record ends it, not even its own or a tombstone.
4. **Withdrawal.** A gateway that will never sign the record signs a *withdrawal* of its intent.
5. **Settlement.** A gateway that holds a certificate signs a *settlement* with that record's rank and expiry. It ends the reference's intents whose rank and expiry are both at most those.
   A tombstone has no expiry, and that of all references settles every reference. A client's write or deletion is settled at once.
6. **Resolution.** A gateway with a writer key whose 404 is prevented by an intent reserves the reference's next tombstone rank, and takes the highest record of that quorum.
   - If that is live, the gateway sends it unchanged to every owner. It signs nothing more, and the intent stays open.
   - Otherwise it commits the tombstone. It settles that after the *settlement delay*, when no honest node or cache can still serve a replaced record.

The quorum of rule 2 and every 404 share an honest shard, so no 404 lies between the signature and the settlement. A resolver signs only tombstones, so concurrent resolvers cannot disagree
within a rank. Its reservation shares an honest shard with every certificate, so it deletes no certified record that is live.

### Rules that are only reasoned

- **The delay** is 60 s, as for a deletion. It is shorter if every shard acknowledges the tombstone and no slot has a source. Each reply then has an `IdleTime`, for which the node
  has held no unexpired record of the reference, and the gateway subtracts the shortest. A record that no node got thus costs no delay. The model has only the delay's effect.
- **Clocks.** A resolver calls a record expired only if its own clock and the nodes' median both do. That second clock has since become [the controller's](../bugs/bug-7303-resolution-trusts-the-gateway-clock.md), as in invariant I4.
- **A private record** of a higher rank settles a public intent like a resolver's tombstone, with the delay. Otherwise the public would get 503 for as long as that record lives.
  The resolver certifies it, and signs a settlement with the rank below it and no expiry. The model has no private ranks, but passes if any higher certificate settles.
- **An abandoned record** counts as not live if `2f + 1` shards say so in the reservation's votes, as in `deleteAbandonedRecords`.
- **Retired keys.** The three new records pass the existing checks. An undecided intent is open, and an undecided settlement or withdrawal is ignored. A forged one can cause a 503 or a revival, but no loss.

## The search

`go test ./test/models -v` prints each counterexample, and `-large` adds the long searches. There are four shards. The liar joins every quorum, and shows any signed record or none.

- Any node or gateway may stop at any step. Any signed record may reach any node at any time, and a settlement reaches all at once.
- Handovers, restarts and attempts to resolve are unbounded. A new owner merges two honest indexes. Resolvers need no trigger.
- A read is possible in every state. The properties are that no record is live on an honest node after a 404, and that no certified record is overridden or denied before its expiry or deletion.
- A write that starts after the 404 is excluded. So is a record that a client has deleted, which the promises allow to be served for 60 s.

W is an extension or addition, P a publication, R a resolver and D a deletion. An addition's precondition can expire or be deleted at any step. Ranks alternate between live and tombstone.
Every row passes. States that differ only in the order of the nodes count once.

| Write | Operations | Highest rank | One node missed the upload | States |
|---|---|---|---|---|
| Extension | W, D | 3 | no | 14,397 |
| Extension | W, R | 3 | no | 218,945 |
| Extension | W, R | 5 | yes | 4,102,336 |
| Extension | W, P, D | 3 | no | 1,160,077 |
| Extension | W, P, R | 3 | no | 14,796,519 |
| Extension | W, R, D | 3 | yes | 10,621,180 |
| Extension | W, R, R | 3 | no | 6,602,821 |
| Extension | W, W, R | 2 | no | 5,674,405 |
| Addition | W, R | 1 | no | 88,467 |
| Addition | W, R | 3 | yes | 6,156,556 |
| Addition | W, P, R | 2 | no | 7,106,116 |
| Addition | W, R, D | 2 | no | 2,464,325 |
| Addition | W, R, R | 1 | no | 1,059,750 |
| Addition | W, W, R | 1 | no | 14,854,264 |

With `HasCollection`, a node without a live record collects its pair even under an open intent. It then denies a record that arrives, until a repair, and a resolver deletes a record that a quorum denies.
A certified record must also keep two honest pairs. A new owner inherits its slot's pair or denial in one step.

| Write | Operations | Highest rank | One node missed the upload | States |
|---|---|---|---|---|
| Extension | W, R | 3 | yes | 2,330,036 |
| Extension | W, R, D | 2 | no | 1,612,338 |
| Addition | W, R | 2 | yes | 3,712,777 |

Those pass too. If `f + 1` denials sufficed for the resolver, a write would be lost in 4 steps, and a denial that ignored an open intent would revive the blob in 8.

### Counterexamples

A, B and C are honest. Unless a row says otherwise, the intent is on a quorum, the record is signed and hidden, and the precondition has expired.

| Rule | Steps | Shortest schedule |
|---|---|---|
| Today: the doubt is in memory | 7 | A restarts. A and C answer 404, and the record spreads. |
| Today: a query ends the doubt, even a durable one | 7 | A asks every owner, and the liar denies the record. A and C answer 404. |
| First sketch: a higher record replaces the intent | 10 | B has the record. A resolver's record reaches only A. A and C answer 404, while B and the liar serve the blob. |
| Only a tombstone replaces it | 10 | The same, with a tombstone. |
| The resolver copies the highest record, and settles its certificate | 15 | Two attempts use one rank. The first signs the new expiry and reaches B. The second certifies the old one, which loses the merge. |
| The resolver copies only a live record | 10 | It signs a copy above a client's concurrent tombstone. That tombstone causes a 404, and the copy spreads. |
| A publication needs no intent | 10 | The same, with the publication as the copy. |
| As today, the reference's own tombstone does not end the precondition | 12 | The same, with an extension that has reserved a higher rank. |
| No settlement delay | 11 | A and C certify the tombstone and answer 404. B has the record and is still fresh, so B and the liar serve it. |
| The resolver reserves nothing | 9 | The extension is certified between its lookup and its tombstone, and is **lost**. |
| A handover drops intents | 7 | A's successor and C answer 404. |
| A late intent counts | 6 | The 404 precedes the intent. |
| An intent on `f + 1` shards suffices | 5 | Only A has it. B and C answer 404. |

"Today" is 81d8f49. It shares the rules of the rows on publication and on the own tombstone, which is bug 5380.

Two wrong guesses. The first correction of the sketch let the resolver copy a live record, and passed until a deletion joined the model.
And settling by *any* higher certificate, after the delay, was expected to fail. It passes with W, P, R (1,258,786 states) and W, P, D (1,161,800), since every live record has its own intent.

### What remains

- **A 404 during a deletion is not final if it counts a missed write.** C missed the upload, only A has the tombstone, and the liar denies the blob. B, C and the liar can then store an intent in time (6 steps).
  B and the liar can also just serve the blob, so this needs no intent and holds today. The searches above exempt that 404.
  Requiring equal digests for every 404 removes the exemption (5,971,665 and 503,753 states). That was rejected, since a blob whose private references keep changing would never get its 404.
  [A write-back](../bugs/bug-7301-absence-counts-a-missed-upload.md) has since fixed it, and every search above passes without the exemption.
- **Not modelled:** liveness, commit locks, a deletion of all references, private ranks, clock skew, and the reads without `f + 1` fresh shards.
  A 404 is one step, and so is a handover with its fence. The earlier models of [references](references.md) cover those two.

## What the code changed in the design

| Planned | Built | Why |
|---|---|---|
| An open intent keeps the pairs. | It does not. | No certificate needs them, since a node acknowledges only with its pair. A blob that nobody reads again would have kept deleted content for good. A record that spreads after the collection is abandoned, and its resolution deletes it. Collection, release and backfill did not change. |
| A node remembers when a tombstone replaced an unexpired record. | It answers from the record that the resolver's commit replaces, and from its uptime. | That needs no state. Any earlier tombstone means the full delay, also if it came by an index sync. |
| Read the intents before and after the records. | Read them after, under the partition's mutex, and fail if a live record has arrived. | A node that stalls between the reads could miss an intent that was stored and settled meanwhile. |
| One settlement key per reference | A second key for private ranks | A private settlement would have replaced the delayed one below it, and must not end a public intent at once. |
| A publication's intent has the public as its audience. | Only its owner | The reference stays live and private after a failed publication, so no resolution could end the public's 503. A late publication revives nothing that the public could read. |
| The expiry is fixed before the lock. | Again before each repetition of the lock | `TestTTLSurvivesAClockStepAfterTheLookup` lost the 4 s of a slow confirmation. The later intent replaces the earlier under its key. |
| The read path starts the resolver. | `wire.Client.Lookup` reports the intents of any undecided quorum. | Reads, edges' requests and writes all pass there. The resolver repeats the lookup after 250 ms, and stops if the write has ended its intent. |

Intents do not count for the highest rank of an index entry, since they bound nothing and can be removed.

## The doubt in memory

It remains for formats 1 and 2, without its query. `MethodGetCommitOutcome` (46) and both its sides are deleted. A node of 81d8f49 treats the error as it does a silent owner.
So during an upgrade, a write that fails between its lock and its commit delays that blob's 404 for 10 minutes even if every owner answers. That was already so beside 253fbd9.
`node/in_doubt.go`, `MinExpiresAt`, `IsUnsigned` and `CommitRequest.Precondition` can go in the first release that need not run beside format 2.

## Costs

Median milliseconds of 100 sequential requests, on `gimbal up --partitions 4` with 16 nodes, in three alternating runs on a shared, loaded machine:

| | Upload of 4 KB | Extension | Addition | Deletion |
|---|---|---|---|---|
| Before d4acd79b | 16.9, 15.4, 14.2 | 8.2, 6.5, 7.1 | 8.0, 6.6, 6.6 | 12.6, 10.4, 10.4 |
| d4acd79b | 13.2, 13.7, 12.3 | 8.6, 9.2, 9.1 | 8.7, 9.3, 9.3 | 9.2, 10.0, 10.0 |

So an extension or an addition takes about 2 ms longer. Nothing in the change explains the faster uploads. By arithmetic:

- A first upload has no further message, signature or sync. A node searches for intents at its commit only if the blob has a second record.
- Each write under rule 1 has one more synced write per node, two more signatures, and one more message per owner after its response. Its settlement stays as a second index row of the reference.
  A certificate request that starts a generation now takes the lock.
- A deletion has one more round trip if an owner has an intent that it ends. So has a deletion of all references after any extension or addition, to remove the settlements.
- A read-only gateway cannot resolve.
- A resolved reference keeps a tombstone, where an expired one of generation 0 left no record after 7 days.

## Tests

The scripts in `internal/simulation/{intents,resolution,overtaken_deletion}_test.go` follow the counterexamples. The mutations `intent-abstention`, `intent-fsync`, `intent-quorum`, `settlement-delay` and `resolution-reservation` remove one rule each.
The history checker has the rule `served_after_404`. The simulation accepts a resolver's tombstone unless it supersedes a live certificate, and a 503 instead of a 404 while an intent is open.
Before format 3 it accepts that 503 for 10 minutes after a failed write, and a revival too.

With the earlier faults, none of 150 random seeds finished a resolution, so 900 passing seeds said little about it. With the fault `endPreconditionOfFailedWrite`, 7 of 100 do.
Of 3,001 seeds with it, two failed. In one, the outage that had failed a lock also lost the withdrawal, which a gateway then sent for only 5 s. It now tries for a minute (`TestWithdrawalOutlastsAnOutage`), and the checker
counts an intent as open while a disk has it. In the other, a node that had missed a deletion and could not sync reported that blob as lost, after two reshuffles. That is [bug 5662](../bugs/bug-5662-loss-reported-after-one-attempt.md), which has no link to intents.

| Earlier test | Now |
|---|---|
| `TestCommitOnASilentNodePrevents404` required 200 after the node's return. | `…UntilItIsCancelled` requires 503 during the delay, and then a lasting 404. `TestResolutionSpreadsALiveRecordAndSignsNone` and `TestCommitInDoubtPrevents404BeforeFormat3` have the 200. |
| `TestCommitInDoubtDelays404OnlyUntilItIsResolved` | `TestFailedWriteDelays404OnlyUntilItIsResolved`, with 60 s instead of 10 minutes |
| `TestReadsOfABlobInDoubtQueryOnlyTheSilentOwner` | Deleted with the query |
| Tests that require an immediate 404 beside a blocked commit | They start after 60 s of uptime, and block only the writer's commits. One allows a 503 while the lock lasts. |
| `TestLeaseOfAFailedExtensionEndsWithTheReference` blocked the query. | It blocks the resolver's copy of the record. |

## Evidence of public writes (7304)

1. A gateway signs a public record only once a quorum has *evidence* of it: its reservation, its intent, or an earlier record of its generation. Only the first upload lacked that. A small one sends its reservation with the pairs.
   The commit replaces it, so a successful upload leaves no further row. Index syncs and handovers carry it like any record. A reservation of another kind that replaces it says so.
2. The lookup that precedes a private upload's transfer asks for that evidence. Without any in a quorum, the upload proceeds. Its repetition after a 428 does not ask again.
3. It also proceeds if `f + 1` shards have a live reference and its pair or a source, or `2f + 1` have a live reference. The content is then stored without this upload.
4. If `2f + 1` shards have acknowledged no live reference, in votes that reserve the rank, it first commits a tombstone of all references. Otherwise it waits for more votes, and gets 503 after 5 s.

`FailedUploadModel` has one public upload, one private one, collection, repair and marks. It has no handover, and one reference.

| Rules | Faults | Result |
|---|---|---|
| Final | One liar | No revival and no lost write, in 39,339 states |
| Final | One lost disk | The same, in 2,563,221 states |
| A first upload reserves nothing, as at d74b435e | One lost disk | Revival |
| Rule 3 counts any `f + 1` shards with the record | One lost disk | Revival in 15 steps: the replaced disk has the record, and no mark yet. **This was the first version of the code.** |
| Only a reservation is evidence | One liar | Revival: the record has replaced it on the one honest shard |
| `f + 1` shards allow the tombstone, or it is not reserved | One liar | Lost write |

| Option | Why not |
|---|---|
| Marks per record, below | A liar beside one honest holder defeats them, and they change every read and handover. They would also cover [7940](../bugs/bug-7940-failed-public-write-without-evidence.md) and the 503 of 215. |
| An intent for each first upload | It needs a settlement, and leaves an index row. |
| A tombstone before every first private upload | It costs public uploads nothing, but doubles the commits of every S3 object, whose rank the revocation lists must then name. |
| A node notes the pairs that it collects without a record | That note is unsigned, so a handover loses it. |

A wrong guess: that a private reservation could count as evidence unless its write is pending. A node without a pair marks nothing as pending, so an upload that
had got a 428 cancelled its own reservation each time (`TestFloorRule8StalledAddRevivesNoGrant`).

**Cost.** A first public upload has one more signature, and on each node one more verification and synced index write. Above 1 MiB it has one more lookup. Uploads with a TTL after the first era, and private ones, already paid that.
A private upload of content whose public references have all expired commits a tombstone first. One that races with the first public upload of its content can make that start again.
The 503 of 215 now also occurs before the record has spread, if a node that answers has it and the silent shards would decide.

Median milliseconds of 200 sequential requests, in three alternating runs on 9 cores that other work saturated (a load of 100 to 145 on 32). The noise exceeds the difference, so the cost is not resolved.

| | Public upload of 4 KB | Deletion, which is unchanged |
|---|---|---|
| Before | 60.6, 62.6, 62.6 | 39.9, 39.1, 40.7 |
| After | 96.0, 66.6, 47.0 | 49.8, 35.7, 32.3 |

## Denials per record (215)

1. A mark belongs to a record. A live record that arrives without its own commit, or without a pair, is marked, and the shard does not serve under it. No pair clears a mark.
2. An acknowledgement of that record clears it. So do `f + 1` shards that hold the record unmarked.
3. A new owner takes over its source's state of each record, marked or not, and abstains until then. Without a source it starts marked, since that shard has failed.
4. A private upload then stores its pairs without waiting for a tombstone.

Rule 3 corrects the sketch. The model has one public write that may fail, collection, repair, private pairs, and unbounded handovers.

| Rules | Faults | Result |
|---|---|---|
| Final | One lost disk | No revival and no 404 of a certified write, in 214,414 states |
| Final | One liar | No 404 of a certified write, in 5,108 states |
| Final | One liar | Revival in 6 steps: the liar and one honest holder serve the failed write. That is possible today, and the write may take effect. |
| Sketch: every synced record starts marked | One liar | **404 of a certified write** in 7 steps: a signer's successor, a shard that missed it and the liar deny it. |
| Today's marks, without the 503 | One lost disk | Revival by private pairs, in 13 steps |
| One unmarked holder clears a mark | One lost disk | Revival in 9 steps |

The fix is not small. Rule 3 makes every 404 and every read of a new owner depend on its source, for all records and not only the marked ones.

| Files | Change |
|---|---|
| `node/store/unacknowledged.go`, `record_set.go`, `references.go` | Key the marks by record. Migrate a blob's mark to each of its live records. A pair no longer clears one. `FindVisibleRecord` skips marked records. |
| `node/commit.go`, `source_commit.go` | Clear the record's mark in the batch that the acknowledgement syncs. |
| `node/reconcile/antientropy/merge.go`, `missed_writes.go` | Mark each live record from a sync, unless it replaces an unmarked record that is still live (only reasoned: a failed publication must not hide a saved reference). Queue it for `mark_verification.go`, which asks the owners in batches. |
| `node/reconcile/antientropy/missed_write_handover.go` | List the source's marked positions with its index root. A record that the source held and did not list starts unmarked. With a silent source, use rule 2 and abstain meanwhile. |
| `wire/check.go`, `holdings.go`, `vote.go` | `MethodCheckRecords` reports "held unmarked". `IsAbandoned` and the lists of denials name records. |
| `gateway/upload/abandoned.go` | Delete `hasRevivablePublicRecord` and its wait, once the format is active. `TestPrivateUploadOfAnAbandonedBlobSucceedsBesideASilentShard` becomes ordinary. |

### Two smaller designs, rejected by reasoning

Both keep the marks per blob, and leave every other blob's path unchanged. The private upload commits a *suspension*: a synced record under which no node serves the earlier records, and which names the shards that denied them.
Once the silent shards answer, `f + 1` holders lift it, or `2f + 1` denials allow the tombstone. They differ in how a silent shard keeps its evidence, which the repair of the private pair would erase.

| Evidence | Why it fails |
|---|---|
| The shard has no pair, since nothing repairs it under a suspension. | Only a gateway can sign the outcome, and only a public read would prompt one. Until then the private blob lacks up to `f` shards, and their slots never count as complete. |
| Each pair is labelled as older or newer than the suspension. | A rebuilt pair is newer. If nobody reads a saved blob, disk losses over months turn its holders into `2f + 1` denials, and the tombstone **deletes it**. |

So a fix needs a decision that the nodes make promptly and by themselves, as in the rules above. Today's 503 is safe, and a mistake in rule 3 is a false 404 or a published private blob. It stays open.

## The rules as built

As of `d74b435e`. [The manual](../../docs/internals/protocol.md) has the outline.

1. A write that will sign a new record sends an *intent* with its lock: a signed record with the reference, generation and expiry. Index syncs and handovers carry it.
2. An owner makes the intent durable, and then checks that the reference is live (for an addition, that the caller can read the blob), or that it has only missed the unexpired precondition.
   The gateway signs once `2f + 1` shards of one epoch have said so. Every 404 includes an honest one of them.
3. An owner does not call the blob or the reference absent to the intent's audience until the intent has expired or ended. No commit record ends it. The audience of a publication is only its owner.
4. A gateway that will not sign ends its intent with a *withdrawal*. One that holds a certificate signs a *settlement*, which ends the reference's intents with at most that generation and expiry.
   A private one ends no public intent. A deletion is settled before its response if an owner reports an intent.
5. A gateway whose lookup an intent has blocked for 250 ms *resolves* it. Each vote names a random one. If the reference's highest record is live, by the gateway's clock or the nodes', and not abandoned, it sends that to every owner.
   Otherwise it reserves the next generation, checks again, and commits a tombstone. It settles that after 60 s, when nothing can serve a replaced record. A live private record, certified above
   a public intent, takes the place of that tombstone.

The 60 s are shorter if every shard acknowledges the tombstone and no slot has a source: each owner reports for how long it has held no unexpired record of the reference.

Before format 3, an owner remembers the lock instead, in memory and for 10 minutes, and abstains until it has the record or a higher one. Without the lock, it refuses a commit whose precondition has ended.
