# Bug 460: A sliced 206 or 304 had no Accept-Ranges

- **Found by:** The model tester `seek`, as a lead.
- **Symptom:** Through the edge, these responses lacked the header that a gateway sends.
- **Cause:** The edge hides the slice's header, and nginx adds its own only to a 200.
- **Fix:** The edge adds it to a 304, and to the response to a byte range that applies. `add_header` runs before nginx sets status 206, so the request decides.
- **Test:** `TestEdgeSendsAcceptRangesOnce`.
- **Cost:** The 200 that answers several ranges has the header twice, which its list syntax allows.
