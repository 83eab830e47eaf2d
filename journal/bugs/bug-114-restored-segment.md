# Bug 114: restored segment

- **Found by** the model tester `store`, with `store-restored-segment-is-erased`.
- **Symptom.** 7 of 12 blobs stayed lost after short segments were restored.
- **Cause.** A short segment counted as returned because it existed.
- **Fix.** It stays listed with its indexed size, and is salvaged whenever it has grown.
- **Test.** TestTruncatedSegmentIsSalvagedWheneverItGrows.
- **Cost.** New optional index key `n`.
