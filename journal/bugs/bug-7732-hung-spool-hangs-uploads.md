# Bug 7732 (fixed): a hung spool disk hung uploads that need no disk

- **Found by** a tester, at 5ebfcd10, with the script `core-hung-spool-hangs-uploads`.
- **Symptom.** Writes to the spool block, and one upload above 16 MiB arrives. Later uploads above 256 KiB get no answer in 100 s, while the probe and `/readyz` answer 200.
- **Cause.** In `fillContent`, a worker kept one of the gateway's slots during its write, so one upload took them all. Stripes in memory needed a slot too. No call of the file system had a timeout.
- **Fix.** Stripes in memory have their own slots. Every call of the file system fails its upload with 503 `unavailable` after 10 s, and further calls fail at once until it has returned.
  `/readyz` still answers 200, as for a full spool: reads and uploads of up to 16 MiB work, and a spool that all gateways share must not take them all out of a balancer.
- **Test.** `TestHungDiskFailsOnlyTheBodiesThatNeedIt`, for each kind of call. It replaces the expected failure `TestBodyInMemoryIsReadWhileTheDiskHangs`, whose case it includes.
- **Cost.** A goroutine and a timer for each call, and one more copy of each stripe that is read from a file. A disk that stalls for over 10 s fails uploads that would have waited.
