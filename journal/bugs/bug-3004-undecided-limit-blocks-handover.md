# Bug 3004: over 1,024 undecided records blocked a handover

- **Found by** the model tester `retire`, with `retire-undecided-limit-blocks-handover`. The fix of bug 246 caused it.
- **Symptom.** 1,300 deletions reached one node, their gateway was revoked, and another node was evicted. Its successor stayed `catching_up`.
- **Cause.** All undecided records had to fit one index value and one reply.
- **Fix.** Each has its own index key, lookups are binary searches, and the digests reply is paged. No release wrote the earlier key.
- **Tests.** `TestHandoverCopiesSeveralPagesOfUndecidedRecords`, `TestUndecidedRecordsAreBoundedDurableAndVersioned`.
- **Cost.** The records stay in memory, and every poll and recheck transfers all of them.
- **Remaining limit.** The thief of a key can sign any number of records, so a store keeps at most 131,072. Above that a round still waits for the silent nodes. `status` names each node that lacks room for another page of them, usually the successor and not the node that offers them
  (`TestStatusNamesANodeAtTheUndecidedLimit`).
- **Expected failure.** `TestHandoverCopiesUndecidedRecordsAboveTheStoreLimit`.

It first had the number 403, which belongs to another section.

## Why the limit stays

While the node is silent, each of these records may be certified or forged (bug 246). So the successor has four choices.

| Choice | Result |
|---|---|
| Merge the excess | A forged tombstone deletes a saved blob. |
| Drop the excess | A certified write is denied. |
| Store them all | One lying node with a stolen key fills the memory or the disks of all its peers. In one trial without the limit, the test had not ended after 75 s, on an overloaded machine. |
| Store a summary, and abstain from everything that it covers | That node makes the partition answer 503, which is worse than a handover that waits. |

Waiting loses nothing and gives no wrong answer.

## How it ended

The argument survived a [model review](../reviews/unavoidable-bugs.md), so the remainder is in [the limits](../../docs/limits.md). Its expected failure is deleted.
