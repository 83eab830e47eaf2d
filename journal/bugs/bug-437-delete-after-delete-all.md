# Bug 437: after a deletion of all references, an unknown reference gets 204

- **Found by** the model tester `history`'s checker, `history-promises`, after the fix of bug 418. D10 asks for 204 if the reference existed, and otherwise 404.
- **Cause:** the tombstone of all references replaces every other record of the blob, so nothing tells the two cases apart.
- **Fix:** that tombstone's unused metadata hash holds a Bloom filter of 248 bits. Each vote on its reservation has the filter of the node's records, including an earlier such tombstone, and the gateway
  merges them. One honest voter has every certified record, so no reference that existed gets 404. The filter is inverted: a tombstone or a vote of 253fbd9 is zero, and rules out nothing.
- **Tests:** `TestDeletionOfAnUnknownReferenceGets404AfterDeleteAll`, `TestDeleteAllRemembersWhichReferencesExisted`. `history-promises` then passed its one run, of 46,481 requests.
- **Cost:** each owner reads up to 1,024 records. Whoever has an index can test whether a guessed reference existed. A gateway of 253fbd9 that repeats the deletion copies
  the earlier filter, so a reference that was added in between gets 404, as in that release.
- **A gap in that fix,** found by the model tester `doubt` with `doubt-repeated-delete-all-drops-filter`: a repetition reserves nothing, so it planned a zero filter, and signed that if the first key was retired.
  It now copies the current tombstone's (`TestDeleteAllKeepsItsFilterWhenRepeatedWithAnotherKey`).
- **A wrong guess:** the filter had been rejected because it is not exact. But the alternative was wrong for every unknown reference.

## Remainder: blobs with dozens of references

`TestDeleteAllRemembersWhichOfManyReferencesExisted` was its expected failure. By calculation, an unknown reference gets 204 with a probability of 4e-9 after 3 references, 3e-5 after 10, 2% after 30 and 72% after 100.
A lying voter can fill the filter.

No record of fixed size is exact: each of the `2^k` subsets of `k` names needs other answers, and `k` has no limit. A tombstone per reference would break the retention rule, keep owners' names
after a takedown, and need a new format.

## How it ended

The argument survived a [model review](../reviews/unavoidable-bugs.md), so the remainder is in [the limits](../../docs/limits.md). Its expected failure became `TestDeleteAllForgetsNoneOfManyReferences`.

## An attempt with the floor

The floor now drops tombstones, so keeping one for each reference no longer breaks the retention. A prototype did that: a tombstone of all references replaced no other tombstone, the tally
preferred the reference's own, and the gateway ignored the filter.

| Before the deletion of all references | A later deletion of that reference | Of an unknown one |
|---|---|---|
| Each of 100 references is deleted by itself | 204 | 404, all 100 |
| A reference is live | **404** | Not reached |

The second case failed three existing tests. The gateway cannot exclude it by deleting each reference first, since an upload can commit in between. So nodes would have to keep the replaced live records too, as evidence that no
read, handover or import may use. Either variant changes which records an index holds, and, by reasoning, its digest would then never equal that of a node of d74b435e. That needs a format 4, so the prototype was dropped.
