# Bug 5622: the start of a zone's rebuild saturates busy cores

- **Status:** open.
- **Found by** `gimbal-lab bench rebuild`.
- **Symptom.** With reads at 60% of 20 cores, the ratio was 33 in the first 20 s and 5.3 after that. No read failed.
- **Cause.** Not isolated. The cores are full for 3 s while repair is at its minimum rate, probably with the index syncs and handshakes of 132 new owners.
  [The pacer's entry](../design/background-pacing.md) has the trace, and later changes that are not measured.
- **Test.** `TestRebuildOfAZoneKeepsTheLatency`.
