# Bug 8462: TLS handshakes keep `gimbal-s3` overloaded after a burst

- **Found by** the model that tested bug 7722's fix, with `MODE=tls check-s3load-overload`.
- **Symptom.** One core, an RSA key of 2,048 bits, 300 reads a second, ten times that for 3 s, and 27 attempts with a timeout of 2 s. No read succeeded in the next 60 s.
- **Cause.** A handshake precedes the admission of its request. All ran at once, also for clients that had left, and each timeout caused another.
- **Fix.** One handshake per core computes, the newest first, and none for a client that has closed its connection. In that load, 600 reads a second succeed after the burst, and the backlog ends within 30 s.
  The gateway's `handshakeQueue` was not tried: it gives one address, such as a proxy's, an eighth of the cores, and serves the oldest first.
- **Cost.** A handshake that waits 5 s for a core fails. Addresses have no shares of the handshakes.
- **Tests.** `TestHandshakeIsNotComputedForAClientThatHasLeft` and `TestNewestHandshakeGetsTheSlotAndOthersTimeOut`.
