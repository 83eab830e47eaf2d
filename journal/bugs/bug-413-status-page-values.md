# The status page showed unknown values as zero

- **Found by:** model tester `status-page`.
- **Symptom:** Stopped nodes had 0 B, and drained nodes hid failed ones.
- **Cause:** The page formatted absent reports, and ranked all flags equally.
- **Fix:** It shows `unknown` and lower bounds, and ranks failure flags first.
- **Test:** `web/test/statuspage.test.ts`.
- **Cost and limits:** None known.
