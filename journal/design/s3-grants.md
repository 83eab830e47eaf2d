# S3: retention references and single-use grants

## The problem

At 81d8f49 an object had one reference, whose visibility was also in its row. A change of the ACL replaced the reference in four steps, a restore
searched for numbered successors, and a lease covered a killed publication. Each fix added a case: 16 of the 63 open bugs were of this kind.
[docs/internals/s3.md](../../docs/internals/s3.md) has the rules that replace all of it. They were model-checked before they were built.

## Weaker rules

Each of these was applied to the code, and run with the model test's default seeds.

@@MUTATIONS@@

## Decisions beyond the model

| Question | Options | Choice |
|---|---|---|
| The sequence | A counter needs a write at each arrival. On SQLite that queues behind the commits, in random order, which is the order that it should record. | The catalog's clock, raised above the last commit and the minimum. It is one read. A clock that steps back only makes overlapping writes of two instances tie. |
| Dates | Compared exactly, they refused sequential writes of one client in six tests. The AWS SDK for Go shifts its clock by each response's `Date`, which fasthttp refreshes once a second, so its dates step back. | Only a difference above 5 s counts. |
| Deletion markers | Kept until `prune`, they grow for ever where nobody runs it. | After a week the collector raises the minimum past them, and deletes them. |
| Migration | Stopping until 40 million public objects have a second reference takes days. | In the background. Only a withdrawal waits for its own object. A deleted legacy object gets no retention period, as before. |
| Old instances | Letting them write needs triggers, and their ACL change would derive `s3/CATALOG/1` from every new name, so that equal objects share a reference. | Their writes fail, and their reads work. Only `serve` migrates, after a gateway has accepted its token, so a new `key list` or `backup` stops nobody. |
| The migrated reference's name | With a random name, `prune` can queue it between its add and its commit. | Derived from the old name. |
| DeleteBucket | Executing the entries after the commit leaves none for a retry, which gets 404, or for a new bucket of that name. | It commits only when the bucket has no entry. |
| A skipped write in a public bucket | An upload without an ACL now keeps the replaced object's privacy, so it depends on the write before it. | An earlier write is skipped only if it would have left the same privacy, and otherwise gets 503. |
| Publishing a blocked object | The add would fail after the commit. | A HEAD first. Only its 451 or 404 refuses the request: a 503 there would be bug 294 again. |
| Garbage's due time | Stored at the commit, a lower `--retention` would not free a full disk. | The release time is stored. |

@@RESULTS@@

## Scripts and tests whose mechanism is gone

| Was | Its promise is now in |
|---|---|
| `service-s3-killed-publication`, the tests of publication leases | `TestS3KilledPublicationIsPublicByIDOnlyIfItHasCommitted`, `TestS3LateGrantDoesNotUndoALaterWrite` |
| `service-s3-blocked-object-stays-public` (`--deletion-delay`) | `TestS3WithdrawsABlockedObject` |
| The tests of the collector's priorities | `TestS3WithdrawsAnObjectWhileOtherDeletionsStall`, `TestS3PublicDeletionsDoNotWaitForEachOther` |
| The tests of retained tokens | `TestS3FinishesWithdrawalsWithoutAKeyOrTokenOfTheOwner` |
| The tests of reservations and `--commit-timeout` | `TestS3WriteThatOutlastsAPruneFails`, `TestWriteCommitsBeforeTheMinimumPassesItOrNever` |
