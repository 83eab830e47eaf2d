# Bug 5326: concurrent disk hits each held a copy of the same stripe

- **Found by** a model tester, with bursts of 300 reads of 60 blobs of 8 MB, at the default read memory and 32 MiB of memory cache.
- **Symptom.** 27 to 138 reads of a burst got 503. Without the disk cache, none did.
- **Cause.** A load looked in memory only for its first stripe, and only beforehand. Its copies replaced those that other reads held, which still took read memory.
- **Fix.** A loaded stripe is dropped if memory has it by then. Three bursts then had 300 hits each.
- **Test.** `TestReadsShareAStripeThatEachHasLoadedFromTheDisk`.
