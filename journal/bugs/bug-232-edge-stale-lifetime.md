# Bug 232: The edge kept a `max-age` of a year

- **Found by:** The model tester `client`, with `client-edge-stale-lifetime`.
- **Symptom:** A blob that had got an expiry was still sent as cacheable for a year.
- **Cause:** nginx keeps the stored headers after a 304.
- **Fix:** Revalidation is off.
- **Test:** `TestEdgeReplacesTheHeadersOfAnExpiredSlice`.
- **Cost and limits:** Each slice in use is transferred again every two minutes.
