# Bug 433 (open)

After an epoch that started while the controller's clock was ahead, a paused schedule starts no epoch to collect expired data.

**Found by** the model tester `quorum` at 253fbd9. The cause is from reading the code.

- Promises: O12, and so D12 (expired content is not removed; that consequence is from the code).
- Trigger: `schedule pause`; an epoch starts while the controller's clock is 30 days ahead; the clock is corrected; all clocks advance by 3 h.
- Expected: a new epoch. Got: none, with `health=healthy`. By the code, none starts for 30 days.
- Repeats: 2 of 2 (seeds 2435994475, 885131979). Control (no wrong clock): a new epoch starts.
- Cause: internal/rotation/schedule.go:66. `IsRenewalDue` is false while `StartTime` is in the future.
- Suggested fix (untried): also renew when `StartTime` is ahead of the leader's clock by over a small tolerance, and do not inherit that epoch's
  deadline in `GetDeadline`.
- Script: quorum-future-epoch-stops-collection (40 s). It needs quorum_clock.py, which shifts one process's CLOCK_REALTIME in its vDSO; binaries are unchanged.
