# Bug 8687: After the catalog's clock steps back, a replaced S3 object keeps its Last-Modified (open)

- **Found by:** A tester, with `final-clients-s3-clock-step-keeps-last-modified`.
- **Symptom:** The clock is 20 s fast for one upload, and the key is replaced 3 s after its correction. `If-Modified-Since` with the first date gets 304, and `If-Unmodified-Since` the new bytes. ETags are right.
- **Cause:** `writeKey` raises the date of a replacement only to that of the current object.
- **Considered, not built:** Adding a second whenever the current date is ahead. The date of a key with over one write a second would then run into the future without a bound. Keeping the true, earlier date still gives 304.
  A fix needs the time that has passed since the current object's write, which no row has after a step.
- **Test:** `TestReplacementHasALaterDateAfterTheClockStepsBack`, an expected failure.
