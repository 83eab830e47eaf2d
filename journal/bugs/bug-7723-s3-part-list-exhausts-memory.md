# Bug 7723 (open): oversized part lists exhaust the memory of `gimbal-s3`

- **Found by** a tester, at d74b435e, with the script `stress-s3-oversized-part-list-exhausts-memory`.
- **Symptom.** Sixty concurrent completions of 2.6 MB, each with 371,000 empty parts, take 2.2 GB under a limit of 1 GiB, and 35 s until `MalformedXML`.
- **Cause.** A handler is counted as 1 MiB, and versitygw decodes all parts before their count is checked.
- **Possible fix.** Weigh XML bodies by `Content-Length` in a semaphore, or count the parts first.
- **Test.** `TestS3RefusesOversizedPartListsWithinItsMemoryLimit`, an expected failure.
