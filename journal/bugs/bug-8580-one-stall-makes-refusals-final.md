# Bug 8580 (fixed): one stall of a Go client made its refusals final

- **Found by** a tester of the fix of [6320](bug-6320-client-short-of-cores-stays-overloaded.md), at b87a7e7e, with `last-core-worker-pool`.
- **Symptom.** 64 workers on four threads read with timeouts of 2 s, and their gateway pauses for 3.5 s. If the client is also stopped once for 100 ms, about 1,100 reads fail with `overloaded` (six runs). None did before that fix, or without the stop.
- **Cause.** One late wake-up counted as a shortage of cores for 2 s. Refusals were then final, and most were immediate.
- **Fix.** Cores are short from 256 late wake-ups without a gap of 2 s. The script then had no refusal (two runs).
- **Test.** `TestRefusalsStayRetryableAfterIsolatedStallsOfTheClient`. `TestExcessReadsSkipTheQueueOnlyWhileCoresAreShort` now supplies 256 late wake-ups instead of one, with the same assertions.
- **Cost.** The three programs of bug 6320 recovered in all 12 runs, with and without this change. With retry layers, that took about 1 s longer, within a spread of 4 s. With a count of 1,024 it took 2 to 4 s longer.
- **Limit.** One stall with over 256 queued reads, or several stalls close together, still count as a shortage.
