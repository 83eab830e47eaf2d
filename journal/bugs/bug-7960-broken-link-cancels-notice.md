# Bug 7960: one broken link cancels the notice period of every scheduled rotation

- **Found by** a tester of the fix of bug 7703, at d28b6ebd, with the script `test-handover-broken-link`.
- **Symptom.** A replaced node cannot reach its successor, and becomes `standby` with its pairs. None of the next three scheduled rotations is announced, against all three without the fault. The status shows no warning.
- **Cause.** `IsHandoverOver` waited for every slot that an eligible node holds, including those that it cannot release.
- **Fix.** It leaves out the disconnected slots that their owners have completed, as the node's state does.
- **Test.** `TestScheduledRotationIsAnnouncedBesideADisconnectedSource`.
- **Cost.** None.
