# Rotations gave a domain more than f shards

- **Found by:** model tester `rotation` and `service`.
- **Symptom:** One zone held 45 of 64 shards, and reads stopped without it.
- **Cause:** Replacements, surplus retirements, announcements and reshuffles could each drop a limit.
- **Fix:** `Plan` checks every finished plan, and falls back on a reshuffle or on no rotation. Node selection keeps four domains at each level, and retirements count against the fraction.
- **Test:** `TestReplacementKeepsFourZones`, `TestSurplusWeightRetiresNoNodeThatTheLimitNeeds`, `TestAnnouncedReplacementKeepsAnUnavailableZone`, `TestStandbyNodeRestoresTheFourthZone`.
- **Cost and limits:** Up to three plans per epoch. Four nodes with four shards cannot reshuffle.
