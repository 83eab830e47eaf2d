# Bug 7108: an import skipped everything beside a store

- **Found by** a tester, at 5ebfcd10, with `operator-import-skips-sibling-directories`.
- **Symptom.** The input had `data/` and `data-2/`. The command read half of the pairs, and called it deletable.
- **Cause.** It read only the names that it knew.
- **Fix.** It omits only `identity/` and the store's own files without content. Another file beside a store is read, and may have no pair.
- **Test.** `TestImportReadsEverythingBesideAStore`. The script passes.
- **Cost.** An unreadable directory beside the store now fails the command. Name the store itself then.
