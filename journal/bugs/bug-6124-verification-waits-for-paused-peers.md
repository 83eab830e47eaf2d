# Bug 6124: a new owner's verification waited for paused peers

- **Symptom.** With `--tombstone-retention 2m`, the phase `f_owners_pause_in_handover` refused a few reads of absent, deleted or others' private blobs. In the one history examined, all eight began within 110 ms of the rotation's epoch.
- **Cause.** With `f` shards paused, a 404 needs the vote of every new owner. Above a floor, that owner first verifies its old records in two steps. Each asked `f + 1` shards, paused ones included, and the others 250 ms later. So up to 500 ms of a read's 800 ms passed.
- **Fix.** The verification first asks the peers that have answered its round. In virtual time, with 30 ms of delay and one such step, the 404 took 560 to 680 ms before, and takes 320 to 360 ms (three runs each).
- **Test.** `TestFloorRule5VerificationWaitsForNoPausedPeer`.
