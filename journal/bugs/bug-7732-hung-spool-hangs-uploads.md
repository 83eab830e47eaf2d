# Bug 7732 (open): a hung spool disk hangs uploads that need no disk

- **Found by** a tester, at 5ebfcd10, with the script `core-hung-spool-hangs-uploads`.
- **Symptom.** Writes to the spool block, and one upload above 16 MiB arrives. Later uploads above 256 KiB get no answer in 100 s, while the probe and `/readyz` answer 200.
- **Cause.** In `fillContent`, a worker keeps one of the gateway's `workerSlots` during its write, so one upload takes them all. Stripes in memory need a slot too, without a deadline.
- **Possible fix.** Release the slot after hashing, and fail an upload whose spool call has taken 10 s.
- **Test.** `TestBodyInMemoryIsReadWhileTheDiskHangs`, an expected failure.
