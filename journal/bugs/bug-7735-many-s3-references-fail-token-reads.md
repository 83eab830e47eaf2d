# Bug 7735: many S3 references fail a signed token's reads

- **Found by** a tester of this version's fixes, with the script `retest-reads-many-references`.
- **Symptom.** An owner has a private reference with an expiry, and the same content under many S3 keys. A token without `blob` reads it in 0.2 s at 21,000 keys, and gets 503 from about 60,000. d74b435e failed from about 6,000.
- **Cause.** `FindScopedRecord` loads the record of each row of the owner's expiry index, on every node for every fetch.
- **Fix.** Once the loads have cost as much as a scan of the blob's records would, the lookup scans them in order. It tests each record's owner and prefix in place, and decodes only those in its scope.
- **Rejected.** An expiry index per scope, or the scope in the rows' values. Both change the disk format, and neither helps existing rows.
- **Tests.** `TestScopedLookupLoadsNoRecordOutsideItsScope`, which counts allocations, `TestScopedLookupScansSeveralPagesOfRecords` and `FuzzExcludesEncodedReference`.
- **Cost.** The lookup is still linear in the blob's records. Beside 100,000 S3 references it takes 30 to 86 ms of CPU time instead of 649 to 770 ms (five lookups each, on busy cores), so the limit should now be about a million.
  The script passed, but the busy machine added only 13,915 references within its time.
