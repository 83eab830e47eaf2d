# Bug 444: abandoned writes and intended resets made `health` `degraded`

- **Found by** a model's reading of the fixes of bug 101 and of responses that outlived a deletion.
- **Cause:** a write whose client had closed its socket counted as 503. A reset after a deletion, expiry, block or revocation counted in `stream_errors_total`. Both feed `health` and the alerts.
- **Fix:** such a write counts as 499, and such a reset is no error. A client that acknowledges nothing for 5 s still gets 503, since it may be waiting.
- **Test:** `TestAbandonedWriteIsNoFailureOfTheGateway`, `TestIntendedResetIsNoStreamError`.
- **Related:** `history-promises` reports `R4_buffered_response_complete` for these resets. Both traced cases were slow reads of 9 MiB, reset 2.3 s after the blob's expiry, as D9 requires.
