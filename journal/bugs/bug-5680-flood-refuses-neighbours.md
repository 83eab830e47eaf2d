# Bug 5680: a flood of invalid tokens refused the valid ones from its address

- **Symptom.** With a new connection for each invalid token, the new valid tokens from the same address waited 0.5 s and got 503: buyers behind one NAT, or all clients of a proxy that is not trusted.
- **Cause.** An address that had failed was queued before the verification, when a valid token looks like any other.
- **Fix.** Only a connection that has failed is queued first. Any other is verified at once, and a failure then waits for its answer, which paces the flood as before. The queue of the addresses is gone.
  The cost: a flood that does not await its answers forces one verification (37 to 82 µs) per connection that it opens.
- **Test.** `TestFloodOnNewConnectionsIsPacedAndDelaysNoValidToken` replaces `TestFloodOnNewConnectionsDelaysNoOtherAddress`. It also requires no delay at the flood's own address, and allows one more verification per sender and 0.5 s.
