# Bug 6121: a rotation lost an old reference just after its import

- **Symptom.** `import --restore` succeeded at the end of a notice period. The rotation moved `2f + 1` shards while record checks failed. The blob got 404, and the sources deleted its pairs.
- **Cause.** The import gives old records only to the owners. The next owners already had markers, so they checked the offered record in the background, and were accepted without it. Their lack also counted toward removing it before they were accepted.
- **Fix.** A new owner's poll counts only once each old record is held by `f + 1` shards or missing from `f + 1` voters. Only accepted owners refute a record.
- **Test.** `TestFloorOldReferenceThatIsImportedBeforeARotationIsHandedOver`.
