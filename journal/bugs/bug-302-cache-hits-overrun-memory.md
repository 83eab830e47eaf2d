# Bug 302: cache hits overrun the read memory

**Found by** the model tester `read`, with `read-cache-hits-cut-off-streams`.

**Symptom.** 28,000 slow reads of one cached blob took 547 of 512 MiB, and a running stream was reset.

**Cause.** Each response counts as 20 KiB, but nothing refused a hit. Above the limit, running responses got no fetch either.

**Fix.** From 97% every new response with content is refused. It is charged at that check, so reads that share a fetch cannot all pass it. A running response's
fetch starts while any memory is left.

**Test.** `TestCacheHitsAreRefusedBeforeAStreamRunsOutOfMemory`. Test and script fail without the fix and pass with it (25,395 reads served, 496 MiB).

**Cost.** Hits can get 503. The limit can be exceeded by one fetch of up to 4 MiB.
