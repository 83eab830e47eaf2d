# The tombstone floor

Built for format 3. The model is `test/models/floor.go`, and it has had one [review](../reviews/tombstone-floor.md), and the code a [test](../reviews/tombstone-floor-code.md). [What the code changed](#what-the-code-changed) amends the rules below. [The second test](../reviews/tombstone-floor-loss.md) says which of those changes the models have.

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
  The retention must exceed the 60 s for which a deleted blob may be served. The minimum is 2 minutes, at which a write whose transfer outlasts an era of 17 s keeps restarting.
- **Leases.** Only a first rank stays off the revocation lists, and its quorum has seen no record. A failed first upload of the previous era could spread and get a lease during another first upload,
  which then replaces it without a revocation. The code closes that by a reservation.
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

## What the code changed

| Planned | Built | Why |
|---|---|---|
| Leases need nothing. | A revocation list covers no epoch before the floor's era, so the committee has the first epochs of eight eras. | A list is loaded from the index. With a retention under 24 epochs, a lease outlived its tombstone. |
| The gap of a failed first upload stays. | From era 1 on, a first upload with an expiry reserves the base, as a private one does. | A reservation on a quorum refuses the lease, and survives a restart. A public upload without an expiry allows all that the failed one did, so it needs none. Marks in memory, or listing every first rank as a revocation, were the alternatives: one is forgotten and the other overflows the lists. |
| A precondition that the index lacks was missed. | Only if it is not old | A liar could supply a deleted record as the precondition of an addition. |
| A new owner compares again with its round's peers. | It stops admitting old records, compares tries with `f + 1` synced shards, and asks about the leaves that differ. | The model's last step is atomic, and commits, offers and polls continue in the code. With no admission in that phase, a dropped tombstone lets nothing in. |
| Listings omit obsolete records. | Tries and pages keep them until the collector deletes them. `gimbal list` and S3's listing apply rule 5. | Omitting them would rehash every index at each era. A liar's record in a listing would have kept a withdrawn object public after a restore. |
| A new floor schedules every range. | All nodes scan a partition at the same offset into the era, and the store compacts its index afterwards. | Indexes differ only while one partition is scanned. Pebble kept the deleted keys otherwise. |
| The collector follows the committee. | It follows the marker, and admission the higher of the two. | A node can get an outdated committee after losing its own, and must still know what it has dropped. |
| An import needs `2f + 1` owners. | Old records need every owner, until a pass finds them new to none. | An owner that lacks one is evidence of its deletion. |
| Only the tombstone of an unnamed reference is kept for the legacy one. | Its expired record too | A repeated deletion would fall through after either. |
| The checkpoint has an era. | A first checkpoint has none, so a permanent record precedes its end. | It is named without the cluster, and all copies of a catalog of 81d8f49 share its name. |

Left as it is, with the reason:

- **One holder can block the era,** by a full index or a lie. That costs only space, and `status` names it. Waiting for most shards would put honest nodes behind the floor.
- **A cluster that starts anew is in era 0.** A node with a later era refuses its committee, so the operator imports that disk. An import measures its inputs against the newest one's marker, and by its epoch (bug 6122).
- **A liar among the `f + 1` compared shards** can make a new owner ask about every old record.
- **A first checkpoint that was never stored** gets no permanent record. So after a restore of a catalog that has never served, another raw copy of it is recognised only for the retention.

## A lack is no proof of a deletion

Rules 4 and 5 take a synced index's lack of an old record for its tombstone. After `declare-lost` of more than `f` shards, an index is synced and lacks saved records (bugs 6120 and 6300).

| Option | Judgement |
|---|---|
| A lost node removes nothing (the fix of bug 6120) | It misses nodes that keep their slots, and took a report field, a warning and a guard of `activate`. |
| Such a disk refuses to catch up | Two real disks of four would stop all writes. |
| Unlist the segments of those pairs | It copies nothing of them, but duplicates their live neighbours. An old store also lists such a file again at its next start, and then collects its pairs. |
| **Copy the record and its pairs to `lost+found/` before removing them** | One rule for catching up, refutation and release. The copies replace the originals in batches, so it needs little free space. By itself (794cc6b6), it also keeps every blob that was deleted while a disk was away for the retention. |
| **And only if a loss has followed the record** | A round that does without more than `f` indexes records its epoch, and polls spread the highest. A liar can raise it, which only restores the previous row. Earlier releases recorded no loss, so era 0 always counts. |
| The controller signs that epoch | No liar could raise it. But a running node learns of its declaration from a heartbeat, and would have to wait for an epoch that may need its vote. |

The controller [has since taken over](loss-history.md) that epoch.

An archive has the marker of its index, so rule 7 decides whether it restores references. An old store loses its markers, so it keeps each under another key. That ends when the index merges an old live record, which a liar may have replayed.

## A hidden deletion

A liar can undo a 404 that followed a deletion without a 204 (see [above](#what-gets-weaker)). [The last remedy](../bugs/bug-7302-late-tombstone-is-dropped.md) is built, and the others were only reasoned:

| Option | Why not |
|---|---|
| Stop taking a tombstone from one sender some eras before its drop | The liar gives it to A just before that cutoff, and with A to B just before the drop. Each further stage excludes one liar, so it takes `f + 1` stages in which every node hears every other. That is Byzantine agreement, and one silent node would stop it. |
| Keep a tombstone for the retention from its arrival | The liar gives it to B just before A drops it. The window is then short, but each tombstone needs a time of its own, and tries differ for days. |
| Certify the deletion before a 404 | A read cannot tell whether it was certified, so every 404 would be a write. Edges and gateways without a writer key have none. |
| Remove a record that `f + 1` synced shards lack, instead of `2f + 1` | One fault beyond `f` would then erase saved blobs. |
| Sign a late tombstone again before a 404 | A node must abstain until then, also after the drop and after a handover. And rule 5 turns one shard that has dropped the tombstone into `f + 1` that lack the record. |
| **Delete a tombstone only once every holder lacks the record** | It needs no agreement, since a lack is stable. A liar or a silent node delays the drop, as it can delay the era. |

## Measured

Two clusters of `gimbal up --nodes 4 --standby 1 --shards 4 --partitions 16 --tombstone-retention 2m`, once, on 32 cores with a load of 100 to 300. Each node holds every record.
Both stored 20,000 blobs of 200 bytes, and one stored and deleted 200,000 more.

| | New | Before the drop | After it | Ratio |
|---|---|---|---|---|
| Tables of a node's index, MB | 4.95 | up to 50.2 | 4.99 | 1.01 |
| The index directory with its logs, MB | 10.0 | up to 62.7 | 7.8 to 10.8 | 0.78 to 1.08 |
| Index bytes received in a replacement, MB | 3.528 | | 3.529 | 1.00 |
| `rotate --wait` of one node, three alternating runs, s | 0.77, 1.00, 1.97 | | 0.99, 0.77, 0.76 | |

- The drop ended 14 minutes after the last deletion. The collector deletes at most 500 records a second, and examined about 740 entries a second on those busy cores.
  Meanwhile one node had received 16 MB of index pages when it was last sampled, 8 minutes in, and no request got 503.
- With 64 shards on 16 nodes, once: dropping 15,000 tombstones took 90 s, and cost each node 36 MB of index pages, or 2.4 KB per tombstone. All 9,996 uncached reads of saved and absent blobs
  got their 200 or 404. At that rate, 82,000 a day cost 200 MB. **A full-sized index was not measured.**
- A first upload of 4 KB in a later era took 6.2, 6.0 and 4.9 ms without an expiry, and 6.7, 6.8 and 5.8 ms with one (medians of 300, alternating). That is the reservation.

## Tests

`internal/simulation/floor_test.go` and `floor_s3_test.go` have a script for each counterexample, named by its rule, and run the fixtures of formats 1 to 3 past the retention.
They catch all 21 mutations `floor-*`. Three scripts have no mutation of their own, since no single line carries their rule: ranks that restart, a drop while catching up, and a round that spans eras.
The first scripts missed `floor-purge-quorum`, because honest answers decided before the liar's; `floor-vote`, because a first write hid the liar's vote; and `floor-lease`, because one gateway had kept its table.

`TestRandomFaultsWithFloor` passed seeds 1 to 300. Of 24 seeds, 6 catch `floor-admission`, 4 `floor-new-owner`, 1 `floor-purge` and none `floor-vote`.

`gimbal-lab check --tombstone-retention 2m` ran on the same overloaded machine:

| Seed | Result |
|---|---|
| 6001, load 300 | No violation in 20,574 requests, up to the floor's era 1. The run failed, because a wiped node still lacked 316 pairs after 2 minutes. The cause was not isolated. |
| 6001, load 150 | No violation in 78,951 requests, past the floor's era 17. One phase failed: four reads got 503 within 4 s of their blob's deletion, with `f` shards paused in a handover. No era began then, and the blob's records were not old. |
| 6002, load 100 to 300 | Passed: no violation in 75,205 requests, up to the floor's era 19. |

## The rules as built

[The manual](../../docs/internals/protocol.md) has the outline.

| Rule | Code |
|---|---|
| The controller starts an era after a seventh of `--tombstone-retention`, once every owner, voter and source has markers of the present one. The era is in the checkpoint, and no node adopts a lower one. | `control/era.go` |
| No owner acknowledges a generation below the base. A reference with a record of an earlier era skips the first two generations. A first upload with an expiry reserves the base, so that a failed one of an earlier era gets no lease meanwhile. | `gateway/upload/plan.go` |
| A synced index treats an old tombstone, reservation, withdrawal or settlement as absent, and an old record that expired 7 days ago. It keeps that of an unnamed reference while the blob's format 1 reference lives. | `reconcile/gc/floor.go` |
| A marker names the era of its round, and counts only from the floor's era on. | `node/store/marker.go` |
| A synced index takes an old record of a key that it lacks only from `f + 1` synced shards. It removes one whose key `2f + 1` accepted owners lack. A new owner waits for those answers. | `antientropy/old_records.go` |
| An index without a marker merges everything until its round has a quorum. It then admits no more old records, and removes those whose key `f + 1` synced shards lack. | `antientropy/catch_up.go` |
| A live record from before the committee's [loss epoch](loss-history.md) is archived before it is removed or its pair released. | `committee/loss.go`, `gc/set_aside.go` |
| A lookup or listing ignores an old record unless `f + 1` shards have some record of the reference. An old precondition counts only in an index that has it. | `wire/old_records.go` |
| Revocation lists, and so leases, cover no epoch before the floor's era. | `node/revocations.go` |
| An import takes old records only from an index whose marker counts, by its era and its epoch, and gives them to every owner. | `importer/old_records.go` |
| A first generation needs no 428 only if the request's `X-Era` is above the floor's. Without that header, the gateway confirms that the client is waiting. | `gateway/upload/caller.go` |

Two records of one reference merge to the higher (generation, expiry). Merges can be repeated and reordered. An index drops a
record only below a tombstone of all the blob's references, below the [floor](../../docs/internals/protocol.md#the-tombstone-floor), or if it has generation 0 and expired 7 days ago by both clocks of [invariant I4](../../docs/internals/protocol.md#invariants).
