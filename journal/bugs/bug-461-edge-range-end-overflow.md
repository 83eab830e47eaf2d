# Bug 461: A range end of 2^63 or more got 416 from the edge

- **Found by:** The model tester `seek`, as a lead.
- **Symptom:** `bytes=5-9223372036854775808` got 416 from the edge and 206 from a gateway.
- **Cause:** nginx refuses a number that overflows `off_t`.
- **Fix:** A gateway serves a range with a number of 19 digits or more, except 2^63 - 1.
- **Test:** `TestEdgeServesARangeWhoseEndOverflowsInt64`.
- **Cost:** These reads are not cached.
