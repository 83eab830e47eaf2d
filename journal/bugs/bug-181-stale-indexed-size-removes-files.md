# Bug 181: a size from before a rollback makes a node remove returned files

- **Found by** the model tester `extent`, with `extent-stale-indexed-size-removes-files`.
- **Symptom.** Segments returned once, went missing again after a rollback to 253fbd9, and returned before the next upgrade. The nodes removed all 20 files, and 16 of 16 blobs got 503.
- **Cause.** 253fbd9 drops the pairs without lowering the indexed size in the key `n`, so the salvage skipped the files.
- **Fix.** A segment that was ever missing is also salvaged if it has unexplained bytes. The script then lost no blob.
- **Test.** `TestSegmentIsSalvagedDespiteAnIndexedSizeFromBeforeARollback`.
- **Cost.** By the code, such a segment is read again at a start that precedes the erasure of its garbage. Its deleted pairs are then collected like pending ones, which takes longer.
