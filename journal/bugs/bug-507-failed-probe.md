# Bug 507: a failed probe does not mark its node as stalled

**Found by** a model that read the code. There is no script.

**Symptom.** A node whose probe failed or timed out got no stall penalty, so a later read could choose it.

**Cause.** 0d127a8 made a probe an ordinary request with a closed inbox. A fetch marks the node when it handles a request's end, and no fetch handles a probe's.

**Fix.** A probe marks its node itself.

**Test.** `TestFailedProbeMarksItsNodeAsStalled` fails without the fix and passes with it.

**Cost.** None.
