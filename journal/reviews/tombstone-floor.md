# Review of the tombstone floor's design (model-tested)

The [design](../design/tombstone-floor.md) and `test/models/floor.go` were compared with the code of baaf5187, before the floor was built.
The argument for one reference holds. The defects are in what the model omits or treats as one step. Only rows 3 and 4 were run, in changed copies of the model.

| | Effect | Schedule | Remedy |
|---|---|---|---|
| 1 | Revival | A lease lasts 24 epochs, and a node rebuilds its revocation list from its index. With a retention under 24 epochs, such as the default with `--epoch 8h`, the tombstone is dropped first. After a restart or a handover, a lying holder serves its copy. | Lists and tables cover no epoch before the floor's era. Leases are renewed within that window. |
| 2 | Revival | A node that has no record of an addition's precondition votes "in time". A liar supplies a deleted record as that precondition, while another reference makes the blob readable. That one is deleted, reads get 404, and the addition commits. | A node can have missed a precondition only at or above the floor. |
| 3 | Loss | `import --restore` succeeds on `2f + 1` shards. An owner that was down stays current without the record, and denies it with a liar (3 steps). Rule 4 can also remove it while the import runs. | Every owner must merge an old record, and still have it in a second pass. The model then passes, in 65,184 states. |
| 4 | Revival | A commit, a release offer or a poll delivers a deleted record between rule 5's removal and the marker (13 steps). | `MergeRecords` stops admitting old records before the second comparison. |
| 5 | Both | The record check counts indexes without a marker as holders, and lost shards too. A round counts slots without a voter. If lost shards counted as lacking, `declare-lost` of `f + 1` would remove every old record. | Only authoritative shards with a marker count, either way. |
| 6 | Revival | A vote with a retired key's uncertified record counts among rule 6's `f + 1`. `replaceRecord` restores what any one peer sends, under a key that the index has. | Count votes after that key's check. Restore by rule 5's test. |
| 7 | Revival | A cluster that starts anew skips the lost epochs, but not the lost eras. Every backup's marker is then current. | The era continues too. A marker or an `X-Era` above it counts as none. |
| 8 | No progress | Rule 1 waits for every holder. A full index completes no round, so it blocks the era that would shrink it. So does one liar. | Wait for most shards of each partition. |
| 9 | Cost | A liar makes a new owner check every old record. Tries differ until the first floor is collected, which takes 50 hours for 90 million tombstones. | Check a record only if `f + 1` shards lack it. Drop tombstones in unthrottled batches. |
| 10 | Wrong deletion | An unnamed reference is deleted, stored again with a TTL, and expires. Its record is now dropped, so a repeated DELETE reaches the legacy reference. | Keep that record like the tombstone, unless it has a first rank. |

## Examined without a finding

- A paused gateway, whose rank falls below the base, and rule 8's distance of one more era.
- A tombstone of all references that an index merges while it catches up, and ranks that continue in the next era's range.
- Legacy ranks and reservations, and the tombstone that ends a legacy reference's leases.
- Intents whose settlement is dropped, and the resolution below a private record of an earlier era.
- Release offers and the conversion to the lean layout, which follow the owner's index.
- Controllers with different clocks, and a restored S3 catalog's checkpoint.
