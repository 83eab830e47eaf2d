# Bug 339: Concurrent browser downloads ran out of WebAssembly memory

- **Found by:** The model tester `connector`.
- **Symptom:** Beyond about 125 pending `getBlob` calls, the rest rejected with a `RangeError`.
- **Cause:** Each download created a WebAssembly instance for its hash.
- **Fix:** All downloads share one instance, and save and load their state around each chunk.
- **Test:** "runs 300 downloads at once" in `web/test/browser.test.ts`.
- **Cost:** Two copies of the hash state per chunk, not measured.
