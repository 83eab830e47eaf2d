# Bug 7115: an archive could vouch for a deleted record with a later marker

- **Found by** a tester, at 5ebfcd10, by reading. It was not shown on real processes.
- **Symptom.** A release archives the records that it has offered. If a catch-up has meanwhile removed a deleted one and raised the marker, `import --restore` revives it.
- **Cause.** The records and the marker were read at different times.
- **Fix.** An archive has only records that the index still holds, under the lower of the markers before and after that check.
- **Test.** `TestArchiveOmitsARecordThatTheIndexHasRemoved`.
- **Cost.** One index read for each archived record.
