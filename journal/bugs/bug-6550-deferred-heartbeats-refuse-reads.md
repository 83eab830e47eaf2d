# Bug 6550: deferred heartbeats refused reads on busy cores

- **Symptom.** On busy cores, the phase `f_owners_pause_in_handover` refused about 20 reads of absent blobs, with any retention. They began in the first 0.5 s of the epoch, and all waiting reads got their 404 together, 1.3 to 1.6 s into it.
- **Cause.** With `f` shards paused, a 404 needs a new owner's acceptance. That needs the heartbeats of the witnesses, the sources and the owner itself. On busy cores each [defers its heartbeat](../design/epoch-start.md) by up to 1.5 s, unless the routing state already has the paused nodes as down. A waiting read expedited only the index sync.
- **Fix.** A vote without a record for its audience ends the deferral, and the node's index polls end that of its peers. Votes for readable blobs do not, so a launch keeps the deferral.
- **Not covered.** The effect on `busy-cores` was not measured. A witness that no such node polls still defers, and the acceptance then takes the path through the partition's owners.
- **Test.** `TestReadOfAnAbsentBlobEndsTheDeferralOfHeartbeats`. [The third test of the floor](../reviews/tombstone-floor-archives.md) has the runs on real processes.
