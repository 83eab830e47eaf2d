# Bug 104: scrub page cache

- **Found by** the model tester `store`, with `store-scrub-trusts-page-cache`.
- **Symptom.** After bit rot on a different third in each of three epochs, 3 of 3 blobs were lost.
- **Cause.** The scrub repeated a failed direct read through the page cache.
- **Fix.** The second read is direct too.
- **Test.** TestScrubDropsAPairThatIsIntactOnlyInThePageCache.
- **Cost.** None measured.
