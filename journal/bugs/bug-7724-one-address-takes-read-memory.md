# Bug 7724 (fixed): one address took all of a gateway's read memory

- **Found by** a tester, at d74b435e, with the script `stress-one-address-takes-read-memory`.
- **Symptom.** One address pauses 30,000 reads of 200 KB on 150 HTTP/2 connections. 50 of 50 cached reads of another address get 503.
- **Cause.** `admission.Memory` had no share per address, and `prepareResponse` refused every client once it was nearly used up. A paused response may stay for 2 minutes.
- **Fix.** A new response must leave free a third of what the responses of its address hold. One address therefore stops at 73% of the memory, below the 81% at which streams are refused.
  The counts are in a fixed table by a seeded hash, so a cached read takes no lock.
- **Test.** `TestPausedReadsOfOneAddressRefuseNoOtherAddress`. The viewers of `TestCacheHitsAreRefusedBeforeAStreamRunsOutOfMemory` now have 250 addresses, since one can no longer fill the memory; its assertions are unchanged.
- **Cost.** One address, such as a proxy that is not in `--trusted-proxy`, gets three quarters of the former responses. One client in 32,768 shares its count with a given other one.
  A few addresses together could still fill the memory, so [bug 8245](bug-8245-few-addresses-take-read-memory.md) changed the rule.
