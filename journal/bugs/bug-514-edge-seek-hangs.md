# Bug 514: A seek through the edge got no status line for up to 74 s

- **Found by:** The model tester `slice`, with `slice-edge-seek-hangs`.
- **Symptom:** 40 viewers who started 15 MiB into uncached videos waited for a median of 47 s, on node links of 20 Mbit/s.
- **Cause:** nginx reads a slice from its start, and holds the header until the first byte of the range. With `If-Range` or a suffix, it first reads all of the blob's first slice.
- **Fix:** The first slice of a long range from 100 KB or later is requested with `only-if-cached`. After a miss, a gateway serves the whole range.
  Such a range with `If-Range`, and a long suffix, always go to a gateway. In the script, the longest wait fell from 58.6 s to 0.1 s.
- **Rejected:** Slices of 2 MiB. nginx holds up to 380 KiB per slice until the response ends, which is 190 MiB for a video of 1 GiB.
- **Test:** `TestEdgeFetchesNothingBeforeThePositionOfASeek`, `TestEdgeUsesAndFillsItsCacheForASeekIntoACachedSlice`.
- **Cost and limits:** A seek that misses fills no slice, and one with `If-Range` uses none, so gateways send more. A short range still waits for up to two slices of 1 MiB.
