# Bug 7700: a zone that returns after its eviction gets no slots

- **Found by** a tester, at d74b435e, with the script `control-returned-zone-stays-unused`.
- **Symptom.** One of four zones is down for longer than `--eviction-timeout`, and standby nodes of the others replace it. Twelve rotations after its return it owns no slot, and two zones hold over `f` shards each. With one of them down, 32 of 32 uploads get 503.
- **Cause.** `findSpreadingStandby` restores only a level that the previous committee spread over four domains, and `findStandby` prefers the replaced node's zone.
- **Fix.** Every plan adds standby nodes that give the serving ones a fourth host or zone, unless fewer than four nodes serve. `ProposeRepair` starts
  such an epoch once a domain owns over `f` shards, the handover is over, and nodes in four domains have been eligible for the settling time. So it needs no schedule.
- **Test.** `TestZoneThatReturnsAfterItsEvictionGetsSlots`, `TestReturnedZoneGetsSlotsWithoutASchedule`. The script passes.
- **Cost.** A node that is enrolled as a standby in a fourth host or zone starts to serve without `nodes activate`.
