# Bug 436: a moved standby node never resumed its heartbeats

**Found by** the model tester `upgrade`, with `upgrade-moved-standby-stays-suspended`.

**Symptom.** A standby's copy started at a new address before the old process stopped. It stayed `down` after the address was registered.

**Cause.** It had suspended its heartbeats as a duplicate (bug 130), and so never received the committee with its new address.

**Fix.** A suspended node asks a random member for a newer committee before each check for a duplicate.

**Test.** `TestStandbyThatMovedBeforeItsOldProcessStoppedResumesHeartbeats` fails before and passes after. The script passes.

**Cost.** One call every 4 s from a suspended node.
