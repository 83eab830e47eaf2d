# Bug 498: Any download kept a browser request from timing out

- **Found by:** The model tester `catalog`, with `catalog-browser-stall-hidden-by-other-download`.
- **Symptom:** A request to a paused gateway failed after 64 s instead of 6 s, once a download from another host had ended.
- **Cause:** The progress of every earlier request restarted its timer.
- **Fix:** That happens only behind six earlier requests to the same origin. The probes of bug 426 cover other queues. The script took 7 s.
- **Test:** "a lost request times out beside downloads that cannot queue it" in `web/test/browser.test.ts`.
- **Cost and limits:** The module has 102 bytes more.
