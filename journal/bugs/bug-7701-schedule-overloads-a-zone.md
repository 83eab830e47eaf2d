# Bug 7701: a scheduled rotation gives a zone over `f` shards during a split drain or eviction

- **Found by** a tester, at d74b435e, with the scripts `control-schedule-overloads-zone-during-drain` and `control-schedule-overloads-zone-after-eviction`.
- **Symptom.** A drain or eviction is split over two epochs, one zone finishes copying first, and a scheduled rotation comes due. That zone then holds 24 or 25 shards with `f` = 21, and its outage fails 15 to 28 of 32 uploads.
- **Cause.** `limitScheduledRotation` freezes each owner that is still copying, but keeps the leaving nodes in the request. The planner raises the domain limits to fit the other nodes, and calls the excess unavoidable.
- **Fix.** While a node leaves and a handover is unfinished, a scheduled rotation only continues the departure, and freezes no receiver.
- **Test.** `TestScheduledRotationDuringADrainKeepsTheZoneLimit`, `TestScheduledRotationDuringAnEvictionKeepsTheZoneLimit`. Both scripts pass.
- **Cost.** That interval has no other moves.
