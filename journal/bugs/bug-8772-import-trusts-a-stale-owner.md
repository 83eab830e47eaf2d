# Bug 8772: `import --output` extracted deleted content if only a stale owner answered

- **Found by** a tester of bug 8751, at b6ae3311, with `verify-last-import-extracts-with-a-stale-owner`.
- **Symptom.** A node was down during deletions, and was then the only one up. The import wrote the whole copies of the deleted blobs
- **Cause.** One answer sufficed
- **Fix.** A copy is extracted only if `f + 1` shards have answered, which include one with the deletion unless it has [lost its disk](bug-8782-import-trusts-an-empty-owner.md)
- **Cost.** Below that, the import fails, and must be repeated when more nodes are up
- **Test.** `TestImportExtractsNoWholeCopyWhileOnlyAStaleOwnerAnswers`.
