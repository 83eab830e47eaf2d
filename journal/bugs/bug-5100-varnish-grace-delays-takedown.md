# Bug 5100: A default Varnish served a blob for 10 s after its lifetime

- **Found by:** The first test with Varnish in front of the edge.
- **Symptom:** After `s-maxage` had passed, a blocked blob still got 200.
- **Cause:** Varnish's `default_grace` is 10 s, and applies unless the response has `stale-while-revalidate`.
- **Fix:** Public reads send `stale-while-revalidate=0`.
- **Test:** `TestVarnishInFrontOfTheEdgeKeepsTheTakedownTime`, which failed without it.
