# Bug 234: refused requests keep deleted content

- **Found by** the model tester `write`, with `write-other-owner-retains-deleted-content`.
- **Symptom.** While another owner asked for the certificate every 5 s and got 404, a deleted private blob stayed on the nodes.
- **Cause.** Each lookup of a write marked the pairs pending for 30 s, also if the write could not commit.
- **Fix.** A write without content sets `NeedsLiveRecord` in its lookup. The node then marks the pairs only if it has a live record that the caller may use.
- **Test.** TestRefusedWriteOfAnotherOwnerDoesNotKeepDeletedPairs.
- **Cost.** One more index read per such lookup. The optional key 6 of the lookup request, which an earlier node ignores.
