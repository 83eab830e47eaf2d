# Bug 7733: with one wrong clock, `gimbal prewarm` succeeds and loads nothing

- **Found by** a tester, at 5ebfcd10, with the script `core-wrong-clock-skips-prewarm`.
- **Symptom.** The leader's clock is behind, or an edge's is ahead, by more than `--duration`. The command exits with 0, and 10 of 10 first reads are misses.
- **Cause.** `addPrewarms` sets the end by the leader's clock. A gateway or edge compares it with its own, selects no chunk, and reports the policy version as loaded.
- **Fix.** Gateways and edges compare the end with the leader's clock. A gateway has it from its polls, and passes it on in each sync reply. A process that has not heard it uses its own. At first a gateway passed that on too, which a tester showed to be wrong under a leader of d74b435e (`TestGatewayPassesOnlyTheLeadersClockToAnEdge`).
- **Cost.** One more field in a sync reply, which older processes ignore.
- **Test.** `TestPrewarmLastsByTheLeadersClock`. It replaces the expected failure, which called `ListPrewarmChunks` with the local time itself.
