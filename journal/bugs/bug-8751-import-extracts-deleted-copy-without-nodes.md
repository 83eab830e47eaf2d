# Bug 8751: an import that reached no node extracted deleted content

- **Found by** a tester, at cd7b8523, with `verify-ops-import-inputs`.
- **Symptom.** While the nodes were down, `import --output` wrote the whole copies of deleted blobs to the output directory. If the input had only copies, it exited with 0.
- **Cause.** The fix of bug 8703 counted an owner's failure like its answer that it lacks the pair.
- **Fix.** If no owner answers, the copy has the outcome `failed` and is not extracted, as a pair is.
- **Test.** `TestImportExtractsNoWholeCopyWhileNoOwnerAnswers`.
- **Cost.** An extraction needs one owner of the blob's partition. The command takes up to 30 s per silent owner to fail, as before.
