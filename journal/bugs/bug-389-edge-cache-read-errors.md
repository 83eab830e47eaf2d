# Bug 389: Read errors of the edge's cache disk made cached blobs answer 500

- **Found by:** The model tester `connector`, with `connector-edge-cache-read-errors`.
- **Symptom:** A cached blob got nginx's HTML 500, which clients do not retry, also after its slice had expired.
- **Cause:** The public server used the uncached backup only after a connection error.
- **Fix:** It also does so after a 500.
- **Test:** `TestEdgeServesABlobWhoseCacheFileIsUnreadable`.
- **Cost:** None.
