# Bug 8782 (open): `import --output` counts the answer of an emptied owner

- **Found by** a tester of [bug 8772](bug-8772-import-trusts-a-stale-owner.md), at 60daf264, with `verify-end-import-extracts-with-a-stale-and-an-empty-owner`.
- **Symptom.** Of four owners, one has missed a deletion, one has an empty disk and two are down. The import writes the deleted blob's whole copy to its output directory, stores nothing, and exits with 1.
- **Cause,** from the code. Both count towards the `f + 1` answers.
- **Not tried.** Counting only owners whose index is synced, or that a `declare-lost` covers.
- **Test.** `TestImportExtractsNoWholeCopyWhileOnlyAStaleAndAnEmptyOwnerAnswer`, an expected failure.
