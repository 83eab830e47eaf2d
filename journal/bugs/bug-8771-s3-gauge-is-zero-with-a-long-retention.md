# Bug 8771: `gimbal_s3_unused_references` was always 0 with a very long retention

- **Found by** a tester of bug 8602, at b6ae3311, with `verify-last-purge-gauge`.
- **Symptom.** With `--retention 876000h`, the gauge was 0 after a `purge`, although nothing had been deleted
- **Cause.** The cutoff lay before 1970, which is the release time of purged references. Only the claim raised it
- **Fix.** The count raises it too
- **Cost.** None
- **Test.** `TestGarbageCountIncludesDueReferencesWithACutoffBefore1970`.
