# Bug 246: a retired key's record spreads while shards are silent

- **Found by** a model, in the code. It was shown only in the simulation, since no unchanged program forges a record.
- **Symptom.** One node holds an uncertified tombstone of a retired key, and others are down. The remaining nodes merge it and delete the blob.
- **Cause.** A record is refused if `2f + 1` shards lack it. A check that timed out accepted it, however few shards had answered.
- **Fix.** An undecided check with fewer than `2f + 1` answers fails, and the sync is repeated. No round could have completed at that time.
- **Test.** `TestRecordOfARetiredKeyDoesNotSpreadInAnOutage`.
- **Cost.** In an outage, a node does not learn such a record unless `f + 1` running shards hold it.

## With a quorum of answers

The record was still merged if `2f + 1` shards answered, but its holders and the silent shards together exceeded `f`. With four shards, let A hold a tombstone, B and C deny it, and D be down.

| Explanation | Forbidden answer |
|---|---|
| A, B and D certified it, and B lies | 200 |
| A has forged it | 404 |
| A commit raced the retirement, as in bug 401 | 503 (D3) |

No process can tell them apart, so one promise must yield. Only 503 is no wrong answer.

- **Fix.** The node stores the record as undecided, under the new versioned index key `u`, and its round continues, so D can be evicted. It abstains from reads that depend on the record.
  Peers get the record with the digests. A new owner denies it only for a shard whose earlier owner did; otherwise two handovers would refute a certified record.
  A write that is valid in both cases commits above the record. See docs/internals/protocol.md.
- **Test.** `TestRecordOfARetiredKeyDoesNotSpreadWhileAQuorumNeedsItsHolder`, `TestForgedTombstoneDeletesNothingAfterTheSilentNodeIsReplaced`, `TestCertifiedRecordsThatAreUndecidedGetNoWrongAnswer`,
  `TestRetryReplacesAnUndecidedRecord`, `TestUndecidedRecordsAreBoundedDurableAndVersioned`.
- **Cost.** That blob gets 503 until D returns. If D is replaced first, that lasts until the reference is written again; such a write takes a few seconds. An undecided tombstone suspends reads from the partition's whole copies for up to 24 epochs.
  A holder of over 131,072 undecided records counts in no round (bug 3004). Nodes of 253fbd9 ignore the key and the new optional fields, and still merge such a record, so the fix needs all nodes and gateways upgraded.
- **Rejected.** Failing the round stops the eviction of D. Keeping the record only in memory lets D's successor deny a certified record after a restart.
- **Regression.** The model tester `retire` found that a repeated `POST /references` kept getting 503. It now replaces the undecided record too, if the other votes show that the blob is readable.

A PUT without `visibility` gets 503 over an undecided private upload or publication, and no answer is correct. It keeps the visibility of the live reference, which is one value if the record is certified and the other if it is forged.
Repeating the original write, or a deletion, ends that state (`TestUndecidedVisibilityRequiresAnExplicitWrite`).
