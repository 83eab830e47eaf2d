# Bug 7104: an import took one reference's tombstone for the blob's deletion

- **Found by** a tester, at d74b435e, with `upgrade-import-discards-shared-blob`.
- **Symptom.** After a loss of all indexes, one owner deleted its reference. `import --output` extracted nothing, and called the other owner's only copy deletable.
- **Cause.** Any record but a reservation counted as the deletion, although the index had lost the other references.
- **Fix.** After a loss, `deleted` needs a later deletion of all references, or an index in the input that lists the blob's references. Otherwise the pair is `unknown`.
- **Test.** `TestImportAfterALossKeepsABlobThatOnlyAnotherOwnerHasDeleted`. The script passes.
- **Replaced assertion.** `TestForgottenNodesGiveTheirDataBack` required the faulty result for such a blob. It now requires its extraction, and none for a blob deleted with `all=true`.
- **Cost.** Once a cluster has had a loss, an import of bare segments calls most deleted blobs `unknown`, and `--output` extracts them.
