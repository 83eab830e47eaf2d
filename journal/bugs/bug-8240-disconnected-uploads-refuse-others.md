# Bug 8240 (fixed): uploads whose clients had left made a gateway refuse all others

- **Found by** a tester of the fix of [8041](bug-8041-uploads-time-out-behind-reads.md), with `test-uploads-refusals --many`.
- **Symptom.** With one thread, busy cores and 700 reads/s, 40 HTTP/1 uploads of 8 MB timed out at their clients. Every upload of 1 KB then got 503 for over 45 s.
- **Cause.** An HTTP/1 request's context is detached, because a client may close only its sending side. The uploads went on at the pacer's floor and stayed in its queue, although the confirmation of their callers would fail.
- **Fix.** While the pacer has a standing queue, an upload whose client has closed its sending side ends with 503 `overloaded`, unless a quorum has its pairs. In the script, the first upload afterwards got 201 after 5 s, and none got 503.
- **Test.** `TestUploadOfAClosedCallerEndsOnlyInAStandingQueue`.
- **Cost.** In that overload, a client that closes its sending side and waits gets 503 too, and a retry sends the pairs again.
- **Behind an edge,** this was [bug 8500](bug-8500-edge-hides-a-closed-client.md).
