# Bug 379 (open): a node that restarts on a full disk acknowledges no deletion

- **Found by** the model tester `suffix`, with `suffix-full-disk-restart-refuses-deletions`. 253fbd9 has it too.
- **Symptom.** Another program filled the disks of two of four nodes, and both restarted. Every DELETE got 503 and freed nothing, in 5 of 5 runs. Without the restart it got 204.
- **Cause,** from the code and the logs. The index opens read-only, so the first step of the counters fails, and every acknowledgement waits for that step.
- **Fix.** Not attempted. An acknowledgement must be durable, so the node needs a reserve that is large enough to open the index for writing.
- **Expected failure.** `TestNodesThatRestartOnFullDisksServeDeletions`.
