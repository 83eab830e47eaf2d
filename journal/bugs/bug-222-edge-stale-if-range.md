# Bug 222: A stale `If-Range` exhausted descriptors

- **Found by:** The model tester `service`, with `service-edge-exhausts-descriptors`.
- **Symptom:** A worker held 878 descriptors, and 2 of 8 downloads failed.
- **Cause:** `Range` alone selected 1 MiB slices, although the whole blob was sent.
- **Fix:** A non-matching `If-Range` or several ranges select large slices. The worker then held 73 descriptors.
- **Test:** `TestEdgeSendsAWholeBlobInLargeSlices`.
- **Cost and limits:** None known.
