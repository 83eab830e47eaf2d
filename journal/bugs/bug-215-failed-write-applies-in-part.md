# Bug 215: a failed write applied in part

- **Found by** the model testers `history` and `core`, with `history-failed-write-partial`, `history-failed-write-refusal` and
  `core-private-upload-revives-public-record`. A record reached one node, and spread after the pairs had been collected. Reads got 503 for up to 13 s and
  then 404, but `gimbal list` showed the blob, a private upload got 409, and another owner's private upload made it public.
- **Cause:** only reads knew that the blob was abandoned, and only after four failed repairs. The record stayed live.
- **Fix:**
  - An authoritative shard that gets a blob's only live record without a pair goes on calling it absent.
  - An upload of an abandoned blob first commits a tombstone of all references. The quorum that calls it abandoned has reserved that rank.
    A node refuses the pairs of a write without a lookup in that state.
  - A record causes 409 only if `f + 1` shards hold it. If `2f + 1` lack it, the upload replaces it.
  - `gimbal list` asks the nodes which blobs they deny.
  - A lookup in which only differing digests prevent a 404 polls every 60 ms. At 250 to 500 ms, a spreading record still caused a 503.
- **Test:** `TestPrivateUploadDoesNotReviveAnAbandonedPublicRecord`, `TestListingOmitsAnAbandonedBlob`, `TestRecordOfAFailedWriteOnOneNodeCausesNoConflict`,
  `TestUploadKeepsTheReferencesOfABlobThatFewShardsDeny`. The simulation now accepts an upload's tombstone, unless it supersedes a live certificate.
- **Cost:** one index lookup per node for an upload of up to 1 MiB. After the tombstone, a DELETE of a reference that never existed gets 204.

## Restarts and handovers

The first rule was kept in memory, and excluded slots with a source. After a restart or handover of more than `f` shards, the symptoms returned for some seconds.

- **Wrong guess:** that a durable mark must show that the shard has had no other owner. Any such owner stays a source until it has handed its pair over,
  so the existing durable mark suffices in a slot without sources.
- **Fix:** for a slot with sources, the owner lists their marked blobs while it syncs its index, and asks each source for those pairs. An acknowledgement through a source voids that evidence.
- **Rejected:** asking the sources during a lookup would delay reads in every handover. Waiting for their list before an acceptance would let a dead source delay writes.
- **Test:** `TestAbandonedBlobStaysAbsentAfterAllNodesRestart`, `TestAbandonedBlobStaysAbsentWhenItsOwnersChange`, and for safety `TestReturningOwnersDoNotDenyAnUploadThatTheirSourcesCertified`.
- **Cost:** a new method between nodes, with one call per source and epoch, and one per marked pair. Sources of 253fbd9 lack it, so their slots rely on failed repairs as before. The disk format is unchanged.
- **What remains is a documented limit.** With fewer than `2f + 1` denials, the blob looks like a saved one whose holders are silent or lie, so neither 404 nor the tombstone is safe.

## A private upload with fewer than `2f + 1` denials

- **Found by** the model tester `doubt`, with `doubt-collected-addition-exposes-private-upload`. During a reshuffle, or with 20 of 64 shards down, a private upload revived another owner's failed public addition.
- **Cause:** without a quorum for the tombstone, the upload stored its pairs anyway.
- **Fix:** a private upload waits for that quorum, for up to 5 s, while `f + 1` shards deny a public record and at most `f` hold a pair. It then gets 503. One denial starts this check, since the first quorum may have few.
- **Tests:** `TestPrivateUploadBesideASilentShardDoesNotReviveAPublicRecord`, `TestAbandonedUploadCanBeRepeatedBesideASilentShard`. The script passed 2 of 2 reshuffles. With the shards down, the upload gets 503.
- **Cost:** that 503 is an exception to D3. It lasts until the shards return, or the failed reference or all references are deleted.
- **What remains:** any other upload lets the failed write take effect as a whole.
  That breaks no promise: a failed request may take effect, and the blob then has a public reference, so it is not one that never had any.
- **Open:** the private upload's 503 breaks D3 as 253fbd9 states it. `TestPrivateUploadOfAnAbandonedBlobSucceedsBesideASilentShard` is the expected failure.
  A tombstone with fewer than `2f + 1` denials could delete a saved blob, and storing the pairs without one publishes the content.

## A small private upload counted its own pairs

- **Found by** the model tester `denial`, with `denial-small-private-upload-revives-public-write`. 20 shards lacked the record, and 40 denied it 150 ms late. A private upload of 200 KB got 201 instead of the documented 503, and the blob became public.
- **Cause:** `tryFirstWrite` sent pairs before any lookup. Shards without the record stored them, so `hasRevivablePublicRecord` counted `f + 1` pairs.
- **Fix:** a private upload first gets the votes of a quorum, which includes one of any `f + 1` denials. It sends pairs with its reservation only if there is none.
- **Rejected:** subtracting the upload's own pairs from the count. They suffice for a repair, which revives the record even if the upload gets 503.
- **Test:** `TestSmallPrivateUploadWithLateDenialsDoesNotReviveAPublicRecord`.
- **Cost:** one more round trip to the nodes for a private upload of up to 1 MiB. Skipping `tryFirstWrite` would cost three.

## Why the 503 remains

Take four shards. A and B deny the blob, D has a pair and the public record, and C is silent.

1. The write failed. A private upload must keep the record from becoming readable, so it must delete it before it stores pairs.
2. A, C and D certified the write. A lies, B missed it, and C is slow. Deleting the record gives 404 for a saved blob although only one shard lies, against D2.

The gateway gets the same votes in both runs. Storing the pairs without a deletion is wrong in run 1, so only waiting for C is safe.

## A design without the 503

A [model review](../reviews/unavoidable-bugs.md) found a third choice. The argument assumes that stored pairs make every live record of the blob readable, which holds only because a denial belongs to the blob and any pair clears it.

1. A mark names the record that arrived without a pair, and only the commit of that reference clears it. A record that arrives by an index sync starts out marked.
2. A shard drops a mark when `f + 1` shards hold that record unmarked. A certified record has `f + 1` honest ones, and that of run 1 has only D.
3. A private upload then stores its pairs without a deletion. In run 1, A, B and C go on denying the public record. In run 2, C and D serve it.

With a liar beside D, the failed write takes effect as a whole, as it may today. A [model check](../design/write-intents.md#denials-per-record-215) found that step 1 denies a saved blob after a handover, and has the corrected rules. It changes the index rows, the handover of marks and the vote, and adds a query for each missed write, so it was not built.
The fix of [7304](bug-7304-private-upload-revives-a-hidden-public-record.md) needs no marks, and so leaves this 503.

## Attempts after 7304

The tombstone of 7304 does not simplify the marks, because the 503 occurs exactly where no quorum allows it.

| Attempt | Result |
|---|---|
| In the code: `f + 1` shards that deny the blob allow the tombstone | The expected failure passes, and **a saved blob is deleted** in run 2. `TestPrivateUploadKeepsASavedPublicReferenceThatALiarDenies` is that run. The simulation's liar did not claim `IsUnreferenced`, and now does. |
| In the model: marks that no handover carries | Revival in 9 steps |
| In the model: only a record that arrives without a pair is marked, so a missed commit needs no verification | Revival in 13 steps |

So both costly rules of the design are needed. Another design would send each certificate to a quorum before the response, so that `2f + 1` shards without it prove a failure.
That adds a round trip and a synced row to every public upload, and the saved blobs have no such row. Neither was built.
