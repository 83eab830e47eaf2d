# Bug 221: The edge wrote the body of a GET to disk

- **Found by:** The model tester `client`, with `client-edge-spools-get-body`.
- **Symptom:** One anonymous request held 256 MiB on disk.
- **Cause:** The read locations buffered bodies without a size limit.
- **Fix:** They answer 413 above 1 KiB.
- **Test:** `TestEdgeRefusesALargeBodyInARead`.
- **Cost and limits:** None known.
