# Bug 7109: an import dropped the later expiry of a reference that had been uploaded again

- **Found by** a tester, at 5ebfcd10, with `operator-restore-keeps-shorter-lifetime`.
- **Symptom.** Between the loss and the import, the owner uploaded the content with a `ttl`. The import exited with 0, and the permanent blobs expired.
- **Cause.** The later record wins, and the importer took "not new" for "known".
- **Fix.** The owners report such a record. The import fails and names the reference and its expiry, until that is extended or deleted. Only a gateway can sign the later expiry.
- **Test.** `TestImportReportsAReferenceThatWasWrittenAgainWithAnEarlierExpiry`.
- **Adapted script.** It required exit status 0 at once. It now stores the blobs that the import names again, and requires 0 from a second import. All 8 outlive the `ttl`.
- **Cost.** A reference that was deleted and uploaded again on purpose is reported too. A disk that is put back instead of imported reports nothing, and the later write holds.
