# Bug 6320 (open): a client that is short of cores does not recover under blind retries

- **Found by** checking the fix of [bug 6062](bug-6062-saturated-client-stays-overloaded.md) on real processes. After a pause of 3 s, a generator with a quota of 0.5 or 1 core failed over 85% of its reads for the rest of the run, with or without that fix.
- **Cause.** The burst after the pause takes longer than the timeout, before the client has seen any timeout. The retry layers then have tens of thousands of goroutines, and a refusal waits up to 16 s for a core.
  About half of the CPU time is outside the client: those layers, their stacks and the collector.
- **Not built.** A queue that bounds the burst itself. It would have to leave distant clients with short deadlines alone, and could not shed reads either, since 27 refused attempts cost about as much as one read.
- **Expected failure.** `TestClientThatIsShortOfCoresRecoversFromAPause`, in which an attempt costs a ninth of a read.
