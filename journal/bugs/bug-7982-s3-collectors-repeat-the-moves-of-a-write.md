# Bug 7982: Other S3 instances repeated the moves that a write was executing

- **Found by:** A tester of [bug 7555](bug-7555-signed-url-outlives-s3-deletion.md), whose fix caused it, with `test-leaks-s3-duplicate-moves`.
- **Symptom:** Beside three instances on PostgreSQL, a DeleteObjects of 400 keys added 679, 663 and 611 references, and took 7.9, 6.5 and 7.9 s on saturated cores.
- **Cause:** The move was due at once, so every collector could claim it.
- **Fix:** A move that its write executes starts as claimed, like an outbox entry. In alternating runs, the same call added 400 references and took 5.5, 5.5 and 5.0 s.
- **Test:** `TestCollectorClaimsTheMoveOfAWriteOnlyAfterClaimDuration`.
- **Cost:** After a crash, the move of an unacknowledged write starts up to 5 s later.
