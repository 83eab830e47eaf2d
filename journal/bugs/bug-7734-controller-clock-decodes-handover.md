# Bug 7734 (open): a controller whose clock is behind makes every handover overdue

- **Found by** a tester, at 5ebfcd10, with the script `core-controller-clock-decodes-handover`.
- **Symptom.** The leader's clock is an epoch behind. A new owner bypasses slow sources at once, and decodes 3 to 10 of about 65 MB, against none with correct clocks.
- **Cause.** `findLateSources`, `getHandoverFloor` and `getDiskUrgency` compare the node's wall clock with the controller's `StartTime`.
- **Possible fix.** Use the monotonic clock if the node saw the epoch begin, or send the elapsed time in heartbeat replies.
- **Test.** `TestControllerWhoseClockIsBehindCausesNoBypassOfASource`, an expected failure.
