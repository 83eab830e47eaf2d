# Bug 8245 (fixed): two or three addresses took the read memory

- **Found by** a tester of the fix of [7724](bug-7724-one-address-takes-read-memory.md), with `check-gateway-few-addresses-take-read-memory`.
- **Symptom.** Two addresses that pause their reads took 91% of `--read-memory`, so all streams got 503. Three took 95%, so all misses did.
- **Cause.** Each address was compared with the threshold of its own use, which is 97% for cache hits. Only the first stopped below that of streams.
- **Fix.** An address whose responses hold over 1/256 of the memory gets no more once all responses hold 70%, not counting their stripes.
  A threshold on all used memory failed `TestSlowViewersAreRefusedAtTheStartAndNeverCutOff`, in which the stripes of one address must leave room for its small reads.
- **Test.** `TestPausedReadsOfSeveralAddressesRefuseNoOtherAddress`. Each viewer of `TestCacheHitsAreRefusedBeforeAStreamRunsOutOfMemory` now has its own address; its assertions are unchanged.
- **Cost.** Addresses with over about 100 responses, such as proxies that are not trusted, are refused from about 18,000 responses in all, by default.
- **Limit.** Each further address can still take its 1/256, so 15 to 30 more reach the threshold of streams. Stripes are not counted by address.
- **Speed.** With both rules, `BenchmarkCachedRead` takes 10.8 to 10.9 µs against 10.2 to 10.7 for a public blob, and 13.3 to 14.6 against 13.6 to 15.0 for a signed site (three alternating runs).
