# Bug 3022: Timed-out lock waits exceed the 20 connections of an instance (open)

- **Found by:** The model tester `standby`, with `standby-lock-wait-exceeds-connections`.
- **Symptom:** PostgreSQL had no replica. A table was locked for 50 s, and 200 uploads arrived within 3 s. When they timed out, one instance had 45, 46 and
  51 sessions in three runs, for a few seconds. 9e31316 had 15 and 17. Three such instances used up `max_connections=100`, and 49 connections were refused.
- **Cause:** A regression from the fix of bug 175. `suppressCancelRequests` leaves a timed-out statement waiting for up to `lock_timeout`, while the pool
  replaces its connection. `limitWaitingSessions` counts only sessions with a transaction ID, which one that waits for its first lock lacks.
- **Test:** `TestTimedOutLockWaitsHoldABoundedNumberOfSessions`, an expected failure. No fix was tried.
