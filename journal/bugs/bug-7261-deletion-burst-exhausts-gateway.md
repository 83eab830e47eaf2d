# Bug 7261: writes without a body had no limit

- **Found by** a tester, at d74b435e (`stress-deletion-burst-exhausts-gateway`).
- **Symptom.** 20,000 concurrent deletions took 2.6 GB, and failed half of another client's reads.
- **Cause.** Only uploads took a slot.
- **Fix.** The other writes and certificate requests share 512 slots of their own, by owner, and get 503 `overloaded` after 0.8 s.
- **Cost.** One owner has at most 256 such requests running at a gateway.
- **Test.** `TestWritesWithoutContentAreLimitedPerOwner`.
