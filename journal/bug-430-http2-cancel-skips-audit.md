# Bug 430: a cancelled HTTP/2 write took effect without a log line

- **Found by** the model tester `connector`: 7 of 49 and 13 of 54 effective deletions had no line.
- **Cause:** only certified writes were logged. The same held for a write that got 503.
- **Fix:** a write that has sent a record is logged however it ends, with `outcome` `certified` or `unknown`. The owner is that of the token when the
  request arrived; it was empty after a revocation.
- **Test:** `TestWriteWithAnUnknownOutcomeIsLogged`, `TestCancelledWriteReportsTheRecordThatItSent`.
- **Rejected:** ignoring the cancellation, which would extend bug 101 to HTTP/2.
- **Limit:** a gateway that is killed between the commit and the response logs nothing.

## Remainder

Open, from a lead of the model tester `residual`. After a SIGKILL beside 64 writers, 22 of 235 stored references had no line. A fix must write a line before the record is sent,
so a blocked log would block writes; that was not tried. The expected failure is `TestKilledGatewayHasLoggedEveryEffectiveWrite`.
