# The tombstone floor

**Designed and model-checked, not built.** The model is `test/models/floor.go`. Nobody but its author has reviewed it.

With blobs deleted after 30 days, a node gains 30 million tombstones a year: 6 GB, and over 10 minutes per handover. If a node just drops one, a liar sends it the deleted record again.
If it refuses old records instead, no new owner gets a saved blob. A record alone cannot show which of the two it is.

## The idea

An index that has completed a round after some fence already has every record that was certified before it. It needs no such record from anybody, so **its lack of one replaces the tombstone**.
Only an index that starts empty or far behind has to ask, and of `2f + 1` such answers `f + 1` are honest and agree.

The age of a record is its rank. The committee gets one number, the *era*, and each era has its own range of 3,072 ranks. So no record changes its encoding, the merge order stays, and
reservations, intents, settlements and records of format 1 have an age too. Nothing is signed again, and no rule uses a clock.

| Term | Meaning |
|---|---|
| Base | `3072 × era`. It acts as a reservation of every reference, which the epoch's fence puts on a quorum. |
| Floor | The base of 7 eras ago, or 0. A rank below it is *old*. |
| First rank | A base or the rank after it. They take the place of ranks 0 and 1. |
| Current index | One whose synced marker names the floor's era or a later one. Any other has no marker. |

## Rules

1. **Era.** The controller starts an era with an epoch, after a seventh of `--tombstone-retention`, once every owner, voter and source that is not declared lost has markers of the present era.
   It is in the checkpoint and never decreases, like the format.
2. **Base.** No owner grants a lock or acknowledges a commit below the base. A write whose quorum shows no record and no reservation takes a first rank. Any other skips the first ranks,
   so it is reserved, as today. A reference that uses up its era's ranks continues in the next range, and only keeps its tombstone longer.
3. **Drop.** An old tombstone, reservation, withdrawal or settlement is *obsolete*, and so is an old record that expired 7 days ago. A current index treats it as absent, also before it is deleted.
   The tombstone of a reference without a name is not obsolete while the blob has a legacy record that is neither a tombstone nor obsolete.
4. **Admission.** A current index ignores an old record unless it has a record of that key, or `f + 1` current shards hold these very bytes. It removes one if `2f + 1` current shards have no record of that key.
5. **Catching up.** An index without a marker merges everything and drops nothing. Before it gets one, it removes each old record for whose key `f + 1` of the round's `2f + 1` current shards have none.
   A shard counts as having one only if the index has merged that record or a higher one.
   A round counts only current indexes and one epoch, and writes its era into the marker.
6. **Lookup.** A gateway with a quorum ignores an old record unless `f + 1` shards vote with some record of the reference. A vote with an obsolete record is one without.
   The gateway does not know of the legacy record, so for it no tombstone of a reference without a name is obsolete.
7. **Import.** `import --restore` takes old records only from an index whose marker would be current. It reports the others as `unknown`, so `--output` extracts them.
8. **Delayed requests.** A response has the era in `X-Era`. A write may repeat one that its client had learned before it decided to write. A first rank then needs no 428 only if that era is above the floor's.
   S3 always sends one, which it reads before the transaction that returns the outbox entry. Without the header, the gateway confirms that the client is waiting.

By rule 2, whatever is certified below a base is on a quorum before that era begins. So every current index has each old certified record or a higher one, and none has a record below an old certified tombstone.
Rules 4 to 7 accept an old record only on the word of one honest, current index. Ranks never repeat, so whatever such an index holds outranks every record that was deleted before it.

The wait in rule 1 is for availability: only an old disk or a former member is ever behind. The model omits it. A silent or lying holder can delay the floor until it is evicted, which costs only space.

## The search

`go test ./test/models -run Floor -v` prints each counterexample, and `-large` adds the long searches. There are four shards, one reference, and four ranks per era. The floor is one era below the base unless a row says otherwise.

- The liar joins every quorum, and shows any signed record or none. Any signed record may reach any node at any time, so every write may fail or be delayed without bound.
- An era may start in any state, so any node can be behind. Handovers are unbounded, one at a time. A node that catches up polls each peer in a step of its own, and may hold any signed record, like an old disk.
- **No revival:** no lookup returns a live record below a certified tombstone, no current index holds one once that tombstone is old, and no write or add ranks above a later deletion.
- **No loss:** unless a higher tombstone was signed, every lookup returns at least the rank and the expiry of each certified record. No deletion ranks above a later upload.

U is an upload or extension, and D a deletion. Every row passes.

| Operations | Eras | With | States |
|---|---|---|---|
| U, D | 6 | | 1,062,892 |
| U, D | 4 | The floor two eras below the base | 1,755,047 |
| U, U | 4 | Two expiries | 656,230 |
| U, U, D | 3 | Two expiries | 11,704,487 |
| U, U, D | 4 | | 6,495,723 |
| U, D, D | 4 | | 5,245,550 |
| U, U, D, D | 3 | | 31,156,805 |
| U, D | 4 | An import | 1,942,029 |
| U, U, D | 3 | An S3 grant | 2,688,534 |
| U, D | 4 | An S3 grant, and the floor two eras below | 1,842,431 |
| U, D, D | 3 | A legacy reference that may end | 6,289,273 |

### Counterexamples

A, B and C are honest. L is a live record and T its tombstone, both of the first era.

| Weakened rule | Steps | Shortest schedule |
|---|---|---|
| 1: a restored controller lowers the era | 4 | An upload is signed in era 2. A later deletion in era 1 ranks below it. |
| 2: a rank below the base is acknowledged | 7 | C completes its round, and then A and B certify L. L becomes old, and C and the liar deny it. **Lost.** |
| 2: ranks restart after the floor | 10 | A failed upload has rank 2. Its reservation is dropped, and an upload at rank 0 is certified. The liar's record overrides it. **Lost.** |
| 3: the floor is the base | 5 | C has missed L when the era starts, and denies it with the liar. **Lost.** |
| 3: a legacy reference keeps no tombstone | 8 | T is dropped, so a repeated DELETE finds no record. |
| 4: a current index merges any old record | 9 | T is dropped, and the liar sends L to A. |
| 4: a higher record counts as holding L, as in today's record check | 12 | B has a later upload. A takes L on the word of B and the liar. |
| 5: a new owner ignores old records | 12 | It ends its round without L. **Lost.** |
| 5: catching up removes nothing | 14 | C has missed T, and returns with L after the drop. |
| 5: it drops obsolete records meanwhile | 15 | B counts as a holder, with a T that a legacy reference keeps. That reference ends, T is dropped, and the liar sends L. An expiry can do the same. |
| 5: one lacking shard removes a record | 12 | The liar denies L to a new owner. **Lost.** |
| 5: a lower record counts as lacking, as in today's record check | 14 | A failed extension replaces L on a new owner. B and the liar lack it, so both are gone. **Lost.** |
| 5: an index stays current | 6 | C has missed L, is silent for two eras, and denies it with the liar. **Lost.** |
| 5: a peer that is behind counts | 10 | C has missed T. A takes L on the word of C and the liar. |
| 5: a round continues in the next era | 11 | A new owner polls C, which has missed L. L becomes old, and that answer removes it. **Lost.** |
| 6: a gateway believes one old record | 9 | The liar shows L, so a new upload would take over its expiry and visibility. |
| 7: any index is imported | 11 | A copy from before T is imported after the drop. |
| 8: an add names no era | 7 | S3 sends an add and ends the grant. The add arrives after the drop, and looks like a first write. |

### What gets weaker

- **A 404 after a deletion that got no 204 is not final if a node lies** (9 steps, `Every404IsFinal`). The liar keeps T until it is almost old, and then gives it to A and B. They answer 404 and drop it before C's next round,
  so C and the liar serve L, and rule 4 spreads it. From C's side that equals a failed deletion on one node, so only consensus on each tombstone would end it. The limits already say to repeat a deletion until it gets 204.
  Without a liar, a 404 leaves at most `f` holders, and rule 4 removes L (only reasoned).
- A failed deletion that few nodes have applied can be undone at the floor. Those nodes repair their pairs.
- After the retention, DELETE gets 404 instead of 204, and a reference is unknown instead of ended.
- A request without `X-Era` that a proxy delays for the whole retention counts as new.
- A backup older than the retention yields files, but no references.
- Beyond `f`: `declare-lost` with only old disks keeps all their records, as today.

## Only reasoned

- **Single steps.** A lookup with its reservation is one step, and so are a certificate, the round of a current index, a check of rule 4, and the start of an era with its fence. The models of [references](references.md) cover quorums and fences.
  Rule 8 has one era more than the model's, because a deletion can still be certified in the era before the one that a client has seen. By rule 1 it cannot be two.
- **Intents.** An open intent is a live record of its own key, and its lock puts it on a quorum at or above the base. Its settlement is a tombstone that may have failed. So an open intent is never lost, and one that returns costs a 503 and a resolution.
  A hidden record that arrives late merges where the reference has a record, and the intent still forbids the 404 before it.
- **The floor's distance** is 7 eras, and 1 or 2 in the model.
- **An import trusts its input's marker,** so the disk of a liar can revive a reference. The operator chooses that input.
- **Expired records** are dropped like tombstones. A tombstone of all references is one for each reference.
- **Retired keys.** Their check comes first. An index with an undecided record below the base is not complete, and neither is one after a partial round. It keeps its marker's era, or takes the previous era if it has none.
- **Reads** need `f + 1` fresh shards, and a fresh index is current. A read without them counts an old record only from replies of the gateway's epoch.
  The retention must exceed the 60 s for which a deleted blob may be served. Require 5 minutes.
- **Leases.** Only a first rank stays off the revocation lists, and its quorum has seen no record. One gap is open: a failed first upload of the previous era can spread and get a lease during another first upload,
  which then replaces it without a revocation. Its copy is served under the failed write's terms for up to 24 epochs. Closing it needs the lease's voters to refuse a record below the base while its reference is pending, which a restart forgets.
- **S3's checkpoints use a tombstone as evidence.** A copy of the catalog is outdated if its checkpoint has ended. After the drop it would store that checkpoint again and serve, and `prune` would release newer objects.
  So the catalog stores the era with the checkpoint. One that the cluster does not know is outdated unless that era is above the floor's.
- **Convergence.** Once all shards answer truthfully, `f + 1` hold an old record or `2f + 1` lack it, so rule 4 makes the indexes equal. No liveness is checked.

## Options

| Option | Why not |
|---|---|
| Sign every live record again, and refuse all old ones | The cost follows the stored blobs: at least 66 commits a second for 40 million. A missed renewal loses a blob. |
| Renew in batches, as the [leases](lasting-copies.md) do | The same scan, and a lease must be stored and synced with each record. Rule 4 uses the same kind of question, but only where indexes differ. |
| The controller signs each partition's set of old records | Deletions change that set all the time, so nodes would keep replaced records to verify it, and a liar could keep them from agreeing. |
| Treat old records exactly like those of a retired key | A record on one shard stays undecided, and a new owner pays 4 KB for each. Two of the counterexamples are that check's. |
| `Record.Epoch` as the age | Legacy records and reservations have none, a slow upload gets a later one than its tombstone, and ranks restart. Ordering by epoch first would make every certificate a new record. |
| Drop a tombstone once it is settled | Failed deletions and all existing tombstones would stay, and a liar could replay the others. |

The first plan had one era per retention. That keeps tombstones for up to 14 days, and drops a week's worth at once. It also let an index drop obsolete records while it catches up, which passed until the model's legacy reference could end.

## Costs

By arithmetic, for 30 million deletions per node and year, 200 bytes and 25 µs each, and the default of 7 days.

| | Today, after 3 years | With the floor |
|---|---|---|
| Tombstones per node | 90 million, 18 GB | 575,000 to 660,000, 130 MB |
| Their share of a handover | 38 minutes | 16 s |

- A first upload, a deletion and a read have no further message or sync, except for one confirmation of a client that sends `X-Reservation` without `X-Era`.
- An extension or certificate request of a record from an earlier era starts a generation: a reservation, an intent, an entry in the revocation lists, and a 428 if it raises the expiry. **That is the main cost.**
  It arises at most once per reference and day. The floor also removes that write's settlement.
- A new owner compares root hashes with `2f + 1` peers once more. It checks only the old records on which one differs, at 4 KB each. A liar can make that all of them.
- Each era drops 82,000 tombstones per node, in under 3 minutes at the collector's 500 a second. Tries differ meanwhile, so **measure the sync traffic and freshness of those minutes**.
  The first floor drops all earlier tombstones. The collector scans each index once per era, which is the only cost that follows the stored blobs: 8 s for 2.5 million records, at the 3.3 µs of a start.
- 2^31 ranks last 699,000 eras. A legacy reservation has twice its rank in its generation, so it is dropped late.

## Plan

Era 0 is today's behaviour, so steps 1 to 4 can land one by one, and step 5 turns the floor on. Paths are under `internal`.

| Step | Files | Change |
|---|---|---|
| 1 | `blob/generation.go` | `RanksPerEra`, `Rank.IsFirst`, and `RaiseAboveFirst`. |
| | `committee/{committee,draft,encoding}.go` | `Era` and `EraStartTime`, omitted when zero. `GetBase` and `GetFloor`. |
| | `wire/lease/list.go`, `node/intents.go` | `IsRevoking` is `!IsFirst`. `getIdleTime` keeps its test for rank 0, which only loses a shortcut. |
| 2 | `node/commit.go`, `commit_locks.go` | No lock and no acknowledgement below the base. |
| | `gateway/upload/plan.go`, `caller.go`, `first_write.go` | `chooseGeneration` follows rule 2, and keeps a rank only at or above the base. `needsReservation` and `precedesDeletions` test for the base and `IsFirst`. |
| | `gateway/upload/write.go`, `commit.go` | A committee whose base is above the plan's rank ends the write with `supersededError`, and the restart is no 503. |
| | `wire/tally.go`, `gateway/liveness` | Ignore obsolete records and bounds. Apply rule 6 to `Record`, `LiveRecord` and `MinRank`, and count the ignored votes as absent. |
| 3 | `node/store` (the marker), `node/epoch.go` | The marker's value is an era, and an empty one is 0. Adopting a committee first clears the markers below its floor, with the partitions' authority and freshness. |
| | `node/reconcile/antientropy/syncer.go` | A round writes its era. The node's report has the lowest era of its markers. |
| | `wire/check.go`, `antientropy/old_records.go` (new) | `CheckReply` also says whether the index has these bytes, and returns its record of the key, which rule 5 merges. Reuse `runRecordCheck`. Rule 4 goes beside `DropRefutedRecords` and `replaceRecord`. |
| | `antientropy/poll.go`, `round.go` | Rule 5: after the round's merges, compare again with its peers without admitting old records, check those that a peer lacks, and only then set the marker and report. |
| | `antientropy/merge.go` | `MergeRecords` drops an old record without a local key unless the caller has admitted it. That covers commits and release offers. |
| 4 | `node/reconcile/gc/{retention,collector,schedule}.go` | `IsObsolete` follows rule 3, with the blob's legacy record. A new floor schedules every range. Listings and votes omit obsolete records. |
| | `node/import.go`, `wire/import.go`, `cluster/importer/records.go` | The request has the input's marker era. |
| | `gateway/write_caller.go`, `../client/write.go`, `s3/refsync`, `s3/restore/checkpoint.go`, `s3/catalog` | Rule 8, and the checkpoint's era, which needs a column. |
| 5 | `control/era.go` (new), `state.go`, `state_editor.go`, the flags of the controller and `up` | Rule 1, after `format.go` and with its `areAllHolders`, once format 3 is confirmed. |
| | `simulation` | A short retention in the random schedules, a script and a mutation for each counterexample, and a liar that replays dropped records. |

Step 3 is the largest and the one to review. Together the steps are more than an hour for one engineer; 2, 3 and 4 share no file.
