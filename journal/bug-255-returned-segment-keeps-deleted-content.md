# Bug 255 (open): a returned segment keeps deleted content

- **Found by** the model tester `segment`, with `segment-returned-file-keeps-deleted-content`.
- **Symptom.** A segment that had been missing was put back under a running node, and kept the pairs of blobs that were deleted later.
- **Cause.** Such a file is protected until it is salvaged, which only a start did.
- **Tried and undone.** In 90a0916, the store reopened once the returned files had kept their sizes for 10 s. That erased a file whose copy had stalled (bug 170), which is worse.
- **Left to try.** The same, while protecting a file that ends before the last pair that the index dropped from it.
- **Expected failure.** TestSegmentThatReturnsToARunningStoreIsSalvagedAndErased.
