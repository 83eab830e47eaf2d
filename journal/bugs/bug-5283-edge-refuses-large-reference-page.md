# Bug 5283: A page of references above 48 MiB got 503 through an edge

- **Found** in the code, by the model that wrote the edge.
- **Cause:** A page has whole partitions, and a forwarded response was one message of `rpc`.
- **Fix:** The body takes as many parts as it needs.
- **Test:** `TestEdgeForwardsAPageOfReferencesAboveTheSizeOfAMessage`, which failed without it.
