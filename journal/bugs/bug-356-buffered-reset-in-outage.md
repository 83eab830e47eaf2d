# Bug 356: an outage resets buffered responses although a leader is in contact

**Found by** the model tester `viewer`, with `viewer-buffered-reset-in-outage`. A regression of the fix of bug 212.

**Symptom.** When all nodes paused for 20 s, 3 of 16 slow responses of 6 MiB were reset.

**Cause.** A renewal gave up after 10 s, and a leader calls a silent node down only after 12 s.

**Fix.** While the gateway has contact with a leader, a buffered response tries for 20 s. It writes nothing meanwhile.

**Test.** `TestBufferedResponseWaitsForTheLeaderToConfirmAnOutage`.

**Cost.** A gateway that reaches the leader but no node resets such a response 10 s later.
