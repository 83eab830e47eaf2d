# Bug 7103: an archive omitted the references of a retired writer key

- **Found by** a tester, at d74b435e, with `floor-lost-nodes-erase-blobs-of-retired-key`. It still failed after the fix of bug 6302.
- **Symptom.** The returned nodes kept the pairs, but `import --restore` called all 32 `unknown`. The owners, names and visibilities were lost.
- **Cause.** The archive left out every refuted record, since it could be forged.
- **Fix.** It keeps them with their shards. An import restores one that the archives of `f + 1` shards have, which is the indexes' rule for a retired key.
- **Test.** `TestReturningDisksSetAsideTheBlobOfARetiredKey`. The script passes.
- **Cost.** Those archives must be imported in one command.
