# Bug 4001: a new owner accepted an addition to a deleted blob

- **Found by** the model tester `doubt`, with `doubt-new-owner-revives-deleted-blob`. The owners refused a delayed `POST /references` after a deletion and a 404. A rotation during its retries made it get 201, and reads 200.
- **Cause:** the check of [bug 458](bug-458-addition-revives-deleted-blob.md) takes a basis that the index lacks for live. A new owner lacks it until its first sync, and merged the record, which then spread.
- **Fix:** a node without authority treats the basis of an unlocked commit as ended.
- **Test:** `TestUnsyncedOwnerRefusesAnAdditionToADeletedBlob`.
- **Cost:** such a node gets the record of an extension or addition from a retry or its index sync. It could not acknowledge it in any case.
