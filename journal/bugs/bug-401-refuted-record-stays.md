# Bug 401: a refuted record of a retired key stays on its holders

- **Found by** the model testers `operator` and `write`, with `operator-list-wrong-after-key-retirement` and `write-revoked-key-splits-index`.
- **Symptom.** After a key was retired under load, `list` omitted readable blobs and printed absent ones, for good.
- **Cause.** A commit that raced the retirement reached at most `f` shards. The others refused it, but its holders kept it, and had deleted their pairs if it was a tombstone.
- **Fix.** A node that refutes a record tells the peer that offered it. The peer runs the check itself, gets from the `2f + 1` shards that lack the record what it had replaced, reservations included, and restores those in one index change. Repair then restores the pairs.
- **Test.** TestHolderReplacesARefutedRecord.
- **Cost.** Optional keys 3 and 4 of the check request and 4 and 5 of its reply; the replacement needs `2f + 1` upgraded shards. `list` can be wrong about such a blob for the seconds until the next index sync, and it still believes a lying node that has the retired key. A holder that acknowledged a concurrent record of equal rank lacks that one until its next sync.
- **Rejected.** Dropping the record and the synced marker, so that a round restores the rest: holders of different records could drop over `f` markers at once. The `f + 1` rule in `list` alone: it leaves the pairs missing, and costs a check of every old record.
