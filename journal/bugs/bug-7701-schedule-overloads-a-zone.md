# Bug 7701 (open): a scheduled rotation gives a zone over `f` shards during a split drain or eviction

- **Found by** a tester, at d74b435e, with the scripts `control-schedule-overloads-zone-during-drain` and `control-schedule-overloads-zone-after-eviction`.
- **Symptom.** A drain or eviction is split over two epochs, one zone finishes copying first, and a scheduled rotation comes due. That zone then holds 24 or 25 shards with `f` = 21, and its outage fails 15 to 28 of 32 uploads.
- **Cause.** `limitScheduledRotation` freezes each owner that is still copying, but keeps the leaving nodes in the request. The planner raises the domain limits to fit the other nodes, and calls the excess unavoidable.
- **Possible fix.** Plan without the freeze if it adds an excess, or leave the leaving nodes to the remainder.
- **Test.** `TestScheduledRotationDuringADrainKeepsTheZoneLimit` and `TestScheduledRotationDuringAnEvictionKeepsTheZoneLimit`, expected failures. Both passed with a trial fix.
