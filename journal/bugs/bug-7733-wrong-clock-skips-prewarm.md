# Bug 7733 (open): with one wrong clock, `gimbal prewarm` succeeds and loads nothing

- **Found by** a tester, at 5ebfcd10, with the script `core-wrong-clock-skips-prewarm`.
- **Symptom.** The leader's clock is behind, or an edge's is ahead, by more than `--duration`. The command exits with 0, and 10 of 10 first reads are misses.
- **Cause.** `addPrewarms` sets the end by the leader's clock. A gateway or edge compares it with its own, selects no chunk, and reports the policy version as loaded.
- **Possible fix.** Count the duration from the policy's arrival, or report a skipped prewarm so that the command fails.
- **Test.** `TestPrewarmOfALeaderWhoseClockIsBehindSelectsItsChunks`, an expected failure. It checks the selection of chunks, and needs a change if the command is made to fail instead.
