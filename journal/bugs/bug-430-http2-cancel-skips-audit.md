# Bug 430: a cancelled HTTP/2 write took effect without a log line

- **Found by** the model tester `connector`: 7 of 49 and 13 of 54 effective deletions had no line.
- **Cause:** only certified writes were logged. The same held for a write that got 503.
- **Fix:** a write that has sent a record is logged however it ends, with `outcome` `certified` or `unknown`. The owner is that of the token when the
  request arrived; it was empty after a revocation.
- **Test:** `TestWriteWithAnUnknownOutcomeIsLogged`, `TestCancelledWriteReportsTheRecordThatItSent`.
- **Rejected:** ignoring the cancellation, which would extend bug 101 to HTTP/2.

## A killed gateway

- **Found** from a lead of the model tester `residual`. After a SIGKILL beside 64 writers, 22 of 235 stored references had no line.
- **Cause:** the only line followed the commit.
- **Fix:** the gateway logs `write_intent` after it signs a record and before it sends it. The message differs from `audit`, so programs that count those lines see no change.
- **Test:** `TestKilledGatewayHasLoggedEveryEffectiveWrite`.
- **Cost:** one more line per write. When the log's reader stalls, the writes of the next 250 ms wait that long before their commits.
- **Rejected:** refusing writes while nothing reads the log. Its lines are then queued in memory or dropped, as documented for every line, so a kill loses them.
