# Bug 255: a returned segment keeps deleted content

- **Found by** the model tester `segment`, with `segment-returned-file-keeps-deleted-content`.
- **Symptom.** A segment that had been missing was put back under a running node, and kept the pairs of blobs that were deleted later.
- **Cause.** Such a file is protected until it is salvaged, which only a start did.
- **Fix.** The store reopens once the returned files have kept their sizes for 10 s.
- **Test.** TestSegmentThatReturnsToARunningStoreIsSalvagedAndErased.
- **Cost.** The node serves nothing while it reopens the store and reads those files.
