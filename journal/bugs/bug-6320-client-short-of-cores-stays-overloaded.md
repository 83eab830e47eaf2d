# Bug 6320 (partly fixed): a client that is short of cores does not recover under blind retries

- **Found by** checking the fix of [bug 6062](bug-6062-saturated-client-stays-overloaded.md) on real processes. After a pause of 3 s, a generator with a quota of 0.5 or 1 core failed over 85% of its reads for the rest of the run, with or without that fix.
- **Cause.** The burst after the pause takes longer than the timeout, before the client has seen any timeout. Each of a read's 27 attempts then queued in the limiter, which kept 50,000 to 90,000 goroutines alive.
  Their wake-ups and the scans of their stacks took the core, so the admitted reads timed out too.
- **Fix.** While queued reads wake late, three of four excess reads are refused at once, the fourth waits for 100 ms, and no refusal is retried. Their errors are formatted only on request.
  A program whose reads need 45% of its core now recovers in 9 to 15 s. [overload.md](../design/overload.md#a-client-that-is-short-of-cores) has the attempts.
- **Test.** `TestExcessReadsSkipTheQueueOnlyWhileCoresAreShort`.
- **Cost.** For 2 s after many late wake-ups ([bug 8580](bug-8580-one-stall-makes-refusals-final.md)), a limited client fails excess reads that its own retries might have completed.
- **Open.** With a quarter more reads, 82% still failed 17 s after the pause. The program's own contexts, timers and goroutines for 27 attempts approach the cost of a read.
  A queue that bounds the first burst was not built: it would have to leave distant clients with short deadlines alone.
- **Expected failure.** `TestClientThatIsShortOfCoresRecoversFromAPause`, in which every attempt costs the caller a ninth of a read.
