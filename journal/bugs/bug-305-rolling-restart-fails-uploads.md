# Bug 305: a rolling restart failed running uploads

- **Found by** the model tester `write`, with `write-rolling-restart-fails-uploads`: 4 to 10 of 24 got 503.
- **Cause:** waiting for memory to encode a group again counted as a stall. So did sending groups again to a restarted node, because only a new highest group was progress.
- **Fix:** any wait for an encoding suspends the deadline (see bug 304). Repeated groups are progress for a node's first three restarts.
- **Test:** `TestWaitingForMemoryToEncodeAgainIsNoStall`, `TestSendingAgainToARestartedNodeIsProgress`. `TestNodesThatRefuseWhatTheyReceiveMakeNoProgress` shows that retries stay bounded.
