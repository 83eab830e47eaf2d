# Bug 246: a retired key's record spreads while shards are silent

- **Found by** a model, in the code. It was shown only in the simulation, since no unchanged program forges a record.
- **Symptom.** One node holds an uncertified tombstone of a retired key, and others are down. The remaining nodes merge it and delete the blob.
- **Cause.** A record is refused if `2f + 1` shards lack it. A check that timed out accepted it, however few shards had answered.
- **Fix.** An undecided check with fewer than `2f + 1` answers fails, and the sync is repeated. No round could have completed at that time.
- **Test.** `TestRecordOfARetiredKeyDoesNotSpreadInAnOutage`.
- **Cost.** In an outage, a node does not learn such a record unless `f + 1` running shards hold it.
- **Open.** The record is still merged if `2f + 1` shards answer but its holders and the silent shards together exceed `f`. `TestRecordOfARetiredKeyDoesNotSpreadWhileAQuorumNeedsItsHolder` is the expected failure.
  The same answers have three explanations. The record is certified, and liars deny it: it must be merged. It is forged: it must not. Or an honest commit raced the retirement, as in bug 401, and a node is down:
  waiting would then stop the partition's rounds, and with them the eviction of that node. A durable "undecided" state for single blobs could satisfy all three. It needs a new disk format and was not attempted.
