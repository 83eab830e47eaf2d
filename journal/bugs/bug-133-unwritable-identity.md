# Bug 133: unwritable identity

- **Found by** the model tester `disk`, with `disk-unwritable-identity-hides-snapshot`.
- **Symptom.** Saved blobs answered 404 after a rollback.
- **Cause.** Only the first failed copy of the counters stopped acknowledgements.
- **Fix.** Every failed or hanging copy does.
- **Test.** TestAcknowledgementsStopWhileTheCounterCopyFails.
- **Cost.** A node with an unwritable identity directory refuses writes.
