# Bug 7734: a controller whose clock is behind makes every handover overdue

- **Found by** a tester, at 5ebfcd10, with the script `core-controller-clock-decodes-handover`.
- **Symptom.** The leader's clock is an epoch behind. A new owner bypasses slow sources at once, and decodes 3 to 10 of about 65 MB, against none with correct clocks.
- **Cause.** `findLateSources`, `getHandoverFloor` and `getDiskUrgency` compared the node's wall clock with the controller's `StartTime`.
- **Fix.** All three use `GetEpochAge`: the leader's clock from the last heartbeat reply, advanced by the monotonic clock, minus `StartTime`.
- **Test.** `TestControllerWhoseClockIsBehindCausesNoBypassOfASource`.
- **Cost.** A node that restarts while no leader runs counts the epoch from its own start, until a leader answers.
