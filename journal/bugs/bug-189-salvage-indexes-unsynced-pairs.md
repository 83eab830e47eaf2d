# Bug 189: a salvage indexed pairs that were not durable

- **Found by** the model tester `inode`, in the code. Another model showed it in tests of the store, not on the programs.
- **Symptom.** A start indexed the pairs of a file that a killed process or a copy had left in the page cache. A power loss then removed pairs that the node could already have confirmed to their source.
- **Cause.** The salvage synced only the index. So did the retry of a lost pair that a copy had completed.
- **Fix.** The salvage first syncs `segments/` and each file. The retry syncs a file with lost pairs before it indexes one. A file whose sync fails counts as unreadable, and is kept.
- **Tests.** `TestSalvagedPairsSurviveAPowerLoss` and `TestRestoredZeroedPairSurvivesAPowerLoss` fail without the fix.
- **Cost.** One `fdatasync` for each salvaged file and each restored lost pair.
