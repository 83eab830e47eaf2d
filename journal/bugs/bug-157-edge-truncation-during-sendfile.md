# Bug 157: A cache file that was truncated during a response put zeros into it

- **Found by:** The model tester `seek`, with `seek-truncation-during-sendfile`. The rest of bug 118.
- **Symptom:** A response of the full length had a run of zeros, for 6 to 7 of 22 truncation offsets.
- **Cause:** `sendfile` queues references to the page cache in the loopback socket, and truncation zeroes the rest of the last folio.
- **Fix:** `sendfile off` in the cache server.
- **Test:** `TestEdgeSendsNoWrongByteOfACacheFileThatIsTruncatedDuringTheResponse`.
- **Cost:** Two more copies of each byte of a cache hit. The CPU time was not measured.
