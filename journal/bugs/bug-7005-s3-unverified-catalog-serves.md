# Bug 7005 (fixed): An outdated catalog serves while its check gets no answer

- **Found by:** A tester, at d74b435e, with `connector-outdated-catalog-served-beside-paused-gateway` and `upgrade-outdated-catalog-serves-beside-paused-gateway`.
- **Symptom:** Beside a paused gateway, an outdated copy served a withdrawn object and acknowledged writes for 17 s. While the cluster refused writes, it served without a limit.
- **Cause:** The check had 3 s, less than a failover, and a timeout counted as a pass.
- **Fix:** An instance answers 503 and runs no outbox, collector, migration or backup until a check has passed. The check leaves a silent gateway after 5 s, and reads the checkpoint's blob if it gets no certificate.
- **Test:** `TestS3UsesNoCatalogThatTheClusterHasNotConfirmed`. `TestS3ArgumentsKeepInvalidUTF8` waited for `/readyz` without a gateway, and now has one.
- **Cost:** An instance cannot start serving while its checkpoint's partition is unreadable. A new, restored or upgraded catalog needs `2f + 1` shards for its first start.
