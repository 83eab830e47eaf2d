# Bug 7113: the lease of an old failed upload outlasts a first upload (open in part)

- **Found by** the search of the floor's model, once that had leases. The lease itself is not shown on the code.
- **Schedule.** An upload fails. A lying node keeps its record until it is almost old, and then gives it to enough nodes for a lease. The record becomes old, and the next quorum has too few holders.
  A private or expiring upload of that reference takes a first rank, which no revocation list names. The lease lets the liar serve the failed record for up to 24 epochs.
- **Fixed part.** An upload skips the first ranks if one vote shows an old live record. The lease's quorum shares an honest shard with the upload's, so that suffices while the holders keep their indexes.
  A liar that replays a deleted record can cost such an upload a 428 and an entry in the revocation list. The test is `TestUploadRevokesTheLeasesOfAnOldRecordThatOneVoteShows`.
- **What remains** takes 15 steps instead of 11. Between the lease and the upload, a holder's slot also catches up, as after a handover. It removes the record, since the liar and a shard that never got it deny it.

| Rule for the remainder | Result |
|---|---|
| An index that removes an old record keeps a *hint*, which its vote shows and a catch-up inherits | The model passes in 1,697,654 states (`TestOldRecordLeaseRules`, with `-large`). **Not built:** it needs a new kind of index row, its transfer and its expiry, and an old disk would create one for each blob deleted in its absence. |
| One such hint per partition | Rejected by reasoning. After each return of an old disk, the first uploads of a day would overflow the lists. |
| A catch-up removes only what `2f + 1` shards lack | Rejected by reasoning. One silent node beside one holder would block the handover for good. |
| A lease of an old record needs every shard | Rejected by reasoning. One node that is down would end the whole copies of nearly all blobs. With fewer shards, the votes are those of a saved blob. |
| Every first rank is listed | Rejected by reasoning. It overflows the lists. |

- **Not covered** by the reservations of [7304](bug-7304-private-upload-revives-a-hidden-public-record.md), which become old together with the record.
- **Test.** `TestFirstUploadEndsTheLeaseOfAFailedUploadThatIsOld` is an expected failure.

## A second review

It looked for a place for the hint that needs no format, by reasoning only. The conclusion stands.

| Attempt | Why it fails |
|---|---|
| The index that removes the record lists the blob as revoked | One honest shard lists it, and a gateway polls only `f + 1`. The list is also in memory, and is rebuilt from the index, which no longer has the record. |
| The hint is in memory | It shortens no schedule for good: one restart of that node restores the bug. A restart that counts as a hint for every blob is the rejected hint per partition. |
| The hint is a reservation | Only a gateway can sign one. |
| The record stays as an undecided one | The node then abstains from its reads, so a blob that was deleted in a disk's absence gets 503 while another node is down. |
