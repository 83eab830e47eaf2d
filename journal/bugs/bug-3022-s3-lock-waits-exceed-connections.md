# Bug 3022: Timed-out lock waits exceed the 20 connections of an instance

- **Found by:** The model tester `standby`, with `standby-lock-wait-exceeds-connections`.
- **Symptom:** PostgreSQL had no replica. A table was locked for 50 s, and 200 uploads arrived within 3 s. When they timed out, one instance had 45, 46 and
  51 sessions in three runs, for a few seconds. 9e31316 had 15 and 17. Three such instances used up `max_connections=100`, and 49 connections were refused.
- **Cause:** A regression from the fix of bug 175. `suppressCancelRequests` leaves a timed-out statement waiting for up to `lock_timeout`, while the pool
  replaces its connection. `limitWaitingSessions` counts only sessions with a transaction ID, which one that waits for its first lock lacks.
- **Fix:** Each transaction lowers `lock_timeout` to the time that it has left. It also holds one of its instance's advisory locks from its start, so that
  `limitWaitingSessions` counts it with or without a transaction ID.
- **Test:** `TestTimedOutLockWaitsHoldABoundedNumberOfSessions`.
- **Cost and limits:** One more round trip per writing transaction, not timed. A second lock wait of one transaction can outlast it by up to 5 s, within the
  10 additional sessions of the manual.
- **Rejected by reasoning:** A lock per session. The sessions that a firewall has cut off would hold theirs until TCP keepalive ends them, and block all writes.
