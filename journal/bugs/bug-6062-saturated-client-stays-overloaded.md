# Bug 6062: a saturated routing client did not recover under blind retries

- **Found by** the 1,000-node fleet. After all gateways had restarted at once, or after steal time on a client's VM, 4 to 10 of 120 load generators failed nearly every read for the rest of the run,
  with up to 10,000 attempts open. Each was one shared client at 420 to 670 reads/s of 200 KB, under three layers of three attempts with timeouts of 2 s.
- **Cause.** The client had no limit on open reads, and abandoned reads still use its link. Once the queue exceeds the timeout, a read makes up to 27 attempts, which keep the queue full.
- **Fix.** A client whose reads mostly time out limits the concurrent ones, and refuses the excess within 50 ms ([overload.md](../design/overload.md)).
- **Test.** `TestClientRecoversFromAPauseUnderBlindRetries` models a fifth of that rate, a link that is 60% used, and a pause of 3 s. Of the 134 reads that start 8 to 9 s after
  the pause, none succeeded before the fix. That abandoned reads take their full time on the link is an assumption of the model.
