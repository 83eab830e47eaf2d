# Bug 7724 (open): one address takes all of a gateway's read memory

- **Found by** a tester, at d74b435e, with the script `stress-one-address-takes-read-memory`.
- **Symptom.** One address pauses 30,000 reads of 200 KB on 150 HTTP/2 connections. 50 of 50 cached reads of another address get 503.
- **Cause.** `admission.Memory` has no share per address, and `prepareResponse` refuses every client once it is nearly used up. A paused response may stay for 2 minutes.
- **Possible fix.** Above half of `--read-memory`, refuse the address that holds the most responses.
- **Test.** `TestPausedReadsOfOneAddressRefuseNoOtherAddress`, an expected failure.
