# Bug 8080: a client that closes its sending side gets 503 after a pause

- **Found by** a tester, at e1d47658, with the script `test-reads-half-closed-client-gets-503`. It passes at d74b435e.
- **Symptom.** A gateway or an edge pauses for 1.5 s. A client that has sent its reads and closed only its sending side, as `nc -N` does, gets one 503 and no further response.
- **Cause.** The fix of [7821](bug-7821-gateway-serves-abandoned-reads.md) took a FIN behind an old request for a client that had timed out.
- **Fix.** Only a closed socket answers data with a reset. So the server sends the first byte of the status line, waits two round trips (at most 100 ms), and drops the request if its next write fails.
- **Test.** `TestOnlyAnAbandonedReadInTheAcceptQueueIsDropped`. It replaces 7821's test, which expected 503 for such a client, and requires that an abandoned request reach no handler.
- **Cost.** An abandoned read takes two small writes and a timer instead of a 503. It is served if the reset comes later, as it can through a TCP proxy.
