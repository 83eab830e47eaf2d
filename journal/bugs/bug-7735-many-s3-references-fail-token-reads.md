# Bug 7735 (open): many S3 references fail a signed token's reads

- **Found by** a tester of this version's fixes, with the script `retest-reads-many-references`.
- **Symptom.** An owner has a private reference with an expiry, and the same content under many S3 keys. A token without `blob` reads it in 0.2 s at 21,000 keys, and gets 503 from about 60,000. d74b435e failed from about 6,000.
- **Cause.** `FindScopedRecord` loads the record of each row of the owner's expiry index, on every node for every fetch.
- **Possible fix.** An expiry index per scope, or the scope in the rows' values. Both change the disk format.
- **Test.** `TestScopedLookupLoadsNoRecordOutsideItsScope`, an expected failure. It counts allocations instead of time.
