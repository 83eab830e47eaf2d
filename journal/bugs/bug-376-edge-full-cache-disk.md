# Bug 376: A full cache disk failed every uncached public read

- **Found by:** The model tester `slice`, with `slice-edge-full-cache-disk`.
- **Symptom:** 503 "no gateway answered" beside a healthy gateway.
- **Cause:** nginx closes the connection if it cannot write a cache file, and the cache could grow to 50 GB on a smaller disk.
- **Fix:** `min_free` evicts slices before the disk is full. After a closed connection, the public server repeats the slice on a second port
  without a cache. The cache server now reports failed gateways by `X-Accel-Redirect`, so that those attempts are not doubled.
- **Rejected:** `error_page` for the second attempt. A redirect discards the state of the slice module, so it works only for the first slice.
- **Test:** `TestEdgeServesSlicesThatItCannotWriteToItsCache`, `TestEdgeDoesNotRepeatAGatewayFailureWithoutItsCache`.
- **Cost and limits:** A second loopback port, and two gateway requests per slice while the disk is full. A disk that fills in the middle of a slice
  still aborts that response, and the client resumes with `Range`.
