# Bug 7266: a routed read never asked a third gateway

- **Found by** a tester, at 5ebfcd10 (`clients-routed-read-ignores-third-gateway`).
- **Symptom.** With two of four gateways cut off from the nodes, a sixth of the reads failed after 30 s, in Go and in the browser.
- **Cause.** An attempt ends at the second 503, and each retry ranked the same two gateways first.
- **Fix.** A retry still asks the owner, which keeps its fetch, but then the next substitute.
- **Cost.** In an outage of the nodes, the retries of one read reach further gateways. An attempt still sends two requests.
- **Test.** `TestRetryOfARoutedReadAsksAnotherSubstitute`, and "a retry asks another substitute" in `web/test/routing.test.ts`.
