# Bug 5325: the sweep of a large disk cache evicted the readers' leases

- **Found by** a model tester, by reading the code and then in a test.
- **Symptom.** With more blobs on the disk than liveness results in memory (131,072 by default), the hit of a blob that had been read once waited for a gateway again.
- **Cause.** The sweep checks 20 to 2,400 blobs a second, and each result entered the cache like a reader's.
- **Fix.** Its results get only spare capacity. There they still give a restarted edge its leases back.
- **Test.** `TestChecksOfASweepEvictNoResultOfAReader`.
