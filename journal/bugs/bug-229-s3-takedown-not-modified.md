# Bug 229: A conditional read of a blocked or deleted blob answered 304

- **Found by:** The model tester `s3`, with `s3-takedown-not-modified`.
- **Symptom:** A cache that revalidated kept its copy after a takedown.
- **Cause:** The conditions were evaluated from the catalog alone.
- **Fix:** GetObject asks the gateway before it answers 304.
- **Test:** `TestS3AppliesOrRefusesEachParameter/revalidation`.
- **Cost and limits:** One HEAD request per 304. HeadObject still reads only the catalog.
