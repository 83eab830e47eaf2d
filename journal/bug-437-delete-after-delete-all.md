# Bug 437: after a deletion of all references, an unknown reference gets 204

- **Found by** the model tester `history`'s checker, `history-promises`, after the fix of bug 418. D10 asks for 204 if the reference existed, and otherwise 404.
- **Cause:** the tombstone of all references replaces every other record of the blob, so nothing tells the two cases apart.
- **Open.** `TestDeletionOfAnUnknownReferenceGets404AfterDeleteAll` is its expected failure.
- **Why:** an exact answer needs the set of references that existed, which is unbounded. The retention rule in docs/promises.md says that this deletion leaves one record, of fixed size. Both cannot hold:
  for `k` names, each of the `2^k` subsets may have existed, and D10 requires other answers for each. A record of `b` bits distinguishes at most `2^b`, and `k` has no limit.
  - A filter in the tombstone's 32 free bytes has false positives, and is full after some dozens of references.
  - Keeping a tombstone per reference breaks that rule, and retains owners' names after a takedown. Nodes of 253fbd9 drop such records, so it also needs a new format.
- **Choice:** 204 is true of the outcome, since the reference is absent and its failed writes are cancelled. A 404 would deny a reference that existed, and fail a repeated deletion.
