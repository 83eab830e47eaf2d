# Bug 453: a killed node's delayed heartbeat counted as a second process

**Found by** the model tester `race`, with `race-dead-process-heartbeat`. It came with the fix of bug 130.

**Symptom.** A node restarted while it was cut off from the controller. After the partition, `health` was `degraded` for 13 s, with "two processes run with this identity".

**Cause.** The kernel retransmitted the killed process's last heartbeat. One heartbeat of the previous incarnation replaced a session older than 6 s, and the running process's return was the second alternation.

**Fix.** The previous incarnation must also have sent three heartbeats, over at least 3 s.

**Test.** `TestDelayedHeartbeatsOfAKilledProcessLeaveItsSuccessorHealthy` and the script fail without the fix and pass with it.

**Cost.** A running process that lost its session to a delayed heartbeat needs three attempts to regain it.
