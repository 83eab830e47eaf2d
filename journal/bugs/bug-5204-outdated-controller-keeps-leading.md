# Bug 5204: a controller of 81d8f49 kept leading after the activation of format 3

- **Found by** a model tester, on real processes. The manual warned of it.
- **Symptom.** A controller was off during the upgrade, and then started with the old program. A restart of another made it the leader. It could not read the state, so no
  command, block or eviction worked until the next restart of a controller.
- **Fix.** A follower takes the leadership if the stored state needs a format that the leader does not report. In eight further restarts, `status` answered each time.
- **Rejected.** Taking it from every older leader would undo, throughout an upgrade, the transfers to a better connected controller.
- **Limit.** If all controllers have also lost their disks, none has a state to compare, and the old one must be stopped.
- **Test.** `TestLeaderIsReplacedOnlyIfItLacksTheFormatOfTheState`.
