# Bug 463 (open): `nodes remove --wait` fails while a successor is down or behind

- **Found by** the model tester `removal`, with `removal-standby-blocked-by-down-owner`. The last fix of bug 158 caused it.
- **Symptom.** The command exits 1 with "is still needed" for a `standby` node. The removal ends by itself once that owner recovers or is replaced.
- **Cause.** The leader cannot tell a source that released its pairs from one that restarted on an empty mount, so it needs the owner's report. The command tries one epoch.
- **Fix.** Not attempted. The fix of bug 158 stays, because without it saved blobs became unreadable. A source could record its release in its identity directory.
- **Expected failure.** `TestReleasedSourceIsRemovedWhileItsSuccessorIsDown`.
