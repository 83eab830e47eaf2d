# Bug 7256: a blocked blob could not be extended in a later era

- **Found by** a tester, at d74b435e (`record-blocked-blob-cannot-be-extended`).
- **Symptom.** Every extension of its private reference got 503, so it expired during the block.
- **Cause.** A separate `Certify` checked the visibility first. In a later era that starts a generation, and its `ReservationError` became a 503 instead of a 428.
- **Fix.** The extension's own plan checks the visibility (`Target.RequiresPrivate`), and the separate check is deleted.
- **Cost.** None.
- **Test.** `TestPrivateReferenceOfABlockedBlobIsExtendedInALaterEra`, which also replaces `TestRefusedExtensionOfABlockedBlobLogsNoIntent` on a real gateway.
