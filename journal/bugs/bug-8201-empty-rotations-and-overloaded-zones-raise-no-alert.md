# Bug 8201: a schedule that moves nothing, or a zone above `f`, raises no alert

- **Found by** a tester, at d74b435e, with the `control-*` scripts, and by `TestScheduleKeepsThePlacementUnderRandomEvents` in 42 of 100 seeds.
- **Symptom.** `health` is `healthy`, and no alert fires, while scheduled rotations move no slot or a zone's outage would stop writes.
- **Cause.** A rotation with a remainder never counted as short. No metric described the failure domains.
- **Fix.** A scheduled rotation that moves nothing is short and has a reason, which `GimbalRotationLimited` follows. `GimbalDomainOverloaded` fires if a host or zone
  owns over `f` shards although the members are in four or more. A smaller cluster keeps only its warning, since nothing but new hardware helps it.
- **Test.** That test, `TestReturnedZoneGetsSlotsWithoutASchedule`, and `alerts_test.yml`.
- **Cost.** None.
