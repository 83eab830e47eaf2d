# Bug 8246 (fixed): an early refusal was still a reset after `Connection: close` or `Expect`

- **Found by** a tester of the fix of [8242](bug-8242-early-refusal-is-a-broken-pipe.md), with `check-gateway-early-refusal-resets-closing-client`.
- **Symptom.** 20 of 20 refused uploads of 20 MiB with one of those headers ended with a broken pipe. Python's `urllib.request` always sends the first.
- **Cause.** net/http calls `CloseWrite` only if it has closed a body early, which it does not record for those requests.
- **Fix.** `Close` also discards the input, if it ends an HTTP/1 request with a body.
- **Test.** `TestClientThatSendsItsWholeBodyFirstReceivesAnEarlyRefusal`, for each header.
- **Cost.** Such a connection stays open until its client closes it or is silent for 2 s, even if the body was read.
