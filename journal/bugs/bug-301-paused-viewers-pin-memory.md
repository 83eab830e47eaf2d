# Bug 301: paused viewers pin the read memory

**Found by** the model tester `read`, with `read-paused-viewers-pin-memory`.

**Symptom.** With 300 paused viewers and 64 MiB, the idle gateway refused 10 of 10 cache misses and reset a stream.

**Cause.** While memory was plentiful, any number of writes blocked with a reference to a cached stripe. Eviction then charged those stripes to the read memory, and nothing could release them.

**Fix.** HTTP/1.1 always waits for the socket to drain before it takes a stripe. Writes that may block hold stripes in at most a sixteenth of the memory, and otherwise send
copies of 16 KiB. The timeout after which a stalled response releases its stripe now stops doubling at 16 s.

**Test.** `TestPausedViewersGiveUpStripesThatTheCacheEvicts`. Test and script fail without the fix and pass with it (29 of 64 MiB, no refusal).

**Cost.** Four system calls per stripe of an HTTP/1.1 response of up to 10 MiB. Beyond 128 concurrent HTTP/2 writes at the default size, further ones are copied and not coalesced. Neither was measured.
