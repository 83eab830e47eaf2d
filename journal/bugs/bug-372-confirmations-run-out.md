# Bug 372: a contended HTTP/1 write ran out of confirmations

- **Found by** the model tester `race`, with `race-confirmations-run-out`: 503 for 2 of 684 racing writes, without a fault.
- **Cause:** each attempt confirmed its client with one of the 7 bytes of `HTTP/1.`, also if another write then overtook it.
- **Fix:** a write confirms its client after it has the commit lock, which every new generation now takes. It renews the lock if the confirmation took over half of its time.
- **Test:** `TestContendedDeletionConfirmsItsClientOnce`.
- **Cost:** conflicting writes also wait for that round trip to the client.
