# Bug 7262: one manifest took 3.2 GB

- **Found by** a tester, at d74b435e (`stress-manifest-content-type-exhausts-memory`).
- **Symptom.** An anonymous read of a site whose `content_type` had millions of parameters took 3.2 GB and 32 s.
- **Cause.** The type was parsed before its length was checked.
- **Fix.** The length is checked first. The same read takes 388 MiB and 1 s.
- **Cost.** None.
- **Test.** `TestLongContentTypeIsRefusedWithoutParsingIt`.
