# Bug 235: a mass expiry delays erasure

- **Found by** the model tester `scale`, with `scale-mass-expiry-delays-erasure`.
- **Symptom.** During the collection of 250,000 expired blobs, deleted blobs stayed on disk for over 300 s.
- **Cause.** One pass handled every range that was due at its start before it looked at a new deletion.
- **Fix.** Once a second, between two batches, the collector examines the ranges whose timeout is due.
- **Test.** TestDeletionDoesNotWaitForAMassExpiry.
- **Cost.** A mass expiry takes longer by the deletions that overtake it.
