# Bug 7700 (open): a zone that returns after its eviction gets no slots

- **Found by** a tester, at d74b435e, with the script `control-returned-zone-stays-unused`.
- **Symptom.** One of four zones is down for longer than `--eviction-timeout`, and standby nodes of the others replace it. Twelve rotations after its return it owns no slot, and two zones hold over `f` shards each. With one of them down, 32 of 32 uploads get 503.
- **Cause.** `findSpreadingStandby` restores only a level that the previous committee spread over four domains, and `findStandby` prefers the replaced node's zone.
- **Possible fix.** Treat an eligible standby node that adds a fourth host or zone as a due repair, and rank it first.
- **Test.** `TestZoneThatReturnsAfterItsEvictionGetsSlots`, an expected failure. It passed with a trial fix.
