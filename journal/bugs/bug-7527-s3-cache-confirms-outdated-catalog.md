# Bug 7527 (fixed): A gateway's cache confirms an outdated S3 catalog

- **Found by:** A developer, by the code. A tester reproduced it with `retest-catalog-cache-confirms-copy`.
- **Symptom:** During the second of two outages of writes within 60 s, an outdated copy started, and answered 404 for an acknowledged object.
- **Cause:** Without a certificate, a read of the checkpoint's blob decides. The gateway had cached it in the first outage, and another gateway had deleted it.
- **Fix:** A cache hit decides only once the instance has waited for 60 s, the longest that a cache serves a deleted blob.
- **Test:** `TestCacheHitConfirmsACatalogOnlyAfterTheMaximumCacheAge`.
- **Cost:** While the cluster refuses writes, an instance that starts after another on the same gateway can answer 503 for 60 s.
