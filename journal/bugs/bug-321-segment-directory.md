# Bug 321: segment directory

- **Found by** the model tester `store`, with `store-missing-segment-directory`.
- **Symptom.** Nothing was repaired after 120 s.
- **Cause.** Only the index directory was checked.
- **Fix.** The store reopens if any of its directories is missing.
- **Test.** TestRemovedSegmentDirectoryRequiresReopen.
- **Cost.** None measured.
