# Bug 383: a follower with a hung disk kept a controller from rejoining

- **Found by** the model tester `runbook`, with `runbook-hung-follower-blocks-rejoin`.
- **Symptom.** A restarted controller of five stayed `outside_quorum` while fsync hung on the first follower.
- **Cause.** A rejoin transfers the leadership, always to the first follower that reported a leader. The hung one did so forever.
- **Fix, test and cost.** Those of bug 382.
