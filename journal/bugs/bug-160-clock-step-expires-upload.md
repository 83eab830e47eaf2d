# Bug 160: a clock step during an upload shortened its lifetime

- **Found by** the model tester `byzantine`, with `byzantine-clock-step-expires-upload`. After a gateway's clock stepped back by 2 h, `PUT ?ttl=1h` got 201 with an expired certificate.
- **Cause:** the lookup stored the difference between the nodes' clocks and the wall clock, and the signature added it to a later reading of the wall clock.
- **Fix:** each vote's clock is advanced by the monotonic clock. The expiry counts from their median or the wall clock, whichever is later.
  That also fixes `byzantine-delayed-votes-shorten-ttl`, in which votes of 7 s ago shortened the lifetime by as much.
- **Test:** `TestTTLSurvivesAClockStepAfterTheLookup`.
- **Cost:** none.
