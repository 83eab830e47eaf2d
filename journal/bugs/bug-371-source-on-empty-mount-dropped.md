# Bug 371: a source on an empty mount was dropped before its slot was copied

- **Found by** a model, with the simulation's seed 559, once loss reports were checked again after empty mounts. It was not run on real processes.
- **Symptom.** An epoch started while the mounts were empty. After the real disks had returned, no slot named the source that held a pair, and an intact blob was reported as lost.
- **Cause.** An empty store reports its former slots only until it has synced. A source that is no longer a voter has nothing to sync.
- **Fix.** A source that reports its slot as damaged is dropped only once the owner is complete, like one that is down.
- **Test.** `TestSourceWithoutAVoteOnAnEmptyMountStaysASource`.
- **Cost and limits.** `nodes remove` of such a node waits for the repair. A source that restarts on the same empty disk forgets the damage, and is dropped as before. It offers its pairs when the real disk returns.
