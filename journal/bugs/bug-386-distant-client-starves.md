# Bug 386: a distant client ran out of confirmations

- **Found by** a model tester, as a lead. In the simulation, a deletion without `X-Reservation` and with a round trip of 1.5 s failed beside another gateway's uploads of its reference.
- **Cause:** the uploads yielded to each of its reservations for 1 s, and an HTTP/1 request has six confirmations. Only a client with the header got longer timeouts.
- **Fix:** the timeout also doubles, up to 8 s, for each reservation that a request loses after 1 s or more.
- **Test:** `TestDistantClientDoesNotExhaustItsConfirmations`.
- **Cost:** the other writes of that reference wait as long.
