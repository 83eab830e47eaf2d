# Bug 7301: a 404 during a deletion was not final

- **Found by** the model of [write intents](../design/write-intents.md), and listed as a limit at d74b435e.
- **Symptom.** C has missed the upload, only A has the tombstone, and D lies. A, C and D answer 404. B and D then serve the blob, or an extension keeps it.
  The same quorum gave 404 to an extension, an addition or a certificate request.
- **Cause.** A quorum whose digests differ proved absence by two unchanged rounds. Only one honest shard of it needed the tombstone, so no later quorum had to meet that.
- **Fix.** A write-back, as in a replicated register. A vote of absence lists its *removals*: the records above a first rank that do not let the audience read. The second round, which such a quorum already needed, carries
  those that a node has not shown, and the node makes them durable before it votes. A lookup of one reference needs a quorum with the same removal, and writes it back likewise.
- **Tests.** `TestAbsenceThatCountsAMissedUploadIsFinal` (mutation `write-back`), and the model's variant `NoWriteBack`. The model no longer exempts any 404.
  Two searches with `HasCollection` then failed, because the model marked every new owner without a pair. It now inherits only a mark of its source, as in the code, and both pass.
- **Cost.** None for a 404 with equal digests on the read path, or for a write that succeeds. A vote of absence reads up to 1,024 records of the blob. A second round has one sync on the nodes that lacked a removal.
  The 404 of an extension, publication or certificate request has one more round if the quorum differs. These were counted, not timed.
- **Large blobs.** With over 1,024 records or 256 removals, a vote lists none. The first version then required equal digests, and `field-private-blob-503-under-writes` got 6 refusals in 298 reads.
  Such a vote now lists the node's last 256 digests of the blob, and a quorum must have passed through one of them during the lookup (`TestAbsenceOfABlobWithManyChangingReferences`). The script then got none in 433.
- **Availability.** The answer is 503 while no quorum shares such a digest, or the removals of a retired key.
  Nodes of d74b435e neither list nor merge removals, so the rule holds once they are upgraded.

Median milliseconds of 200 sequential requests, in three alternating runs on 32 cores with a load of up to 180. The differences are within the noise. No fault was injected.

| | Upload of 4 KB | Deletion | 404 of a read | 404 of a certificate request |
|---|---|---|---|---|
| Before (0ec53aa6) | 23.8, 39.8, 45.5 | 19.5, 32.6, 38.5 | 3.5, 6.5, 5.5 | 3.0, 4.5, 4.9 |
| With the fixes of 7301 to 7303 (d596c95d) | 23.6, 39.1, 31.2 | 18.5, 32.3, 25.7 | 3.4, 5.2, 4.5 | 3.0, 4.4, 3.8 |

| Option | Why not |
|---|---|
| Require equal digests of every 404 | It passes the model, but reopens [bug 236](bug-236-private-blob-503.md): a blob whose private references keep changing gets no 404. |
| Have the deletion store the live record first | Every write quorum omits `f` honest shards, and those are the ones that vote. |
| Have a node remember which tombstones replaced a readable record | A restart or a handover loses that. |
