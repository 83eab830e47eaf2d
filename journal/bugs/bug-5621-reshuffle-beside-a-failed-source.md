# Bug 5621: a rotation reshuffled every node while a replacement was rebuilding

- **Found by** reading the planner.
- **Symptom.** The source of an unfinished replacement was down, and `rotate` found no standby node. It added a reshuffle to the repair.
- **Cause.** Since [5081](bug-5081-replacement-skips-draining-nodes.md), a replacement awaits draining nodes, but only eligible ones.
- **Fix.** While owners are copying and a replaced node is still a source, the rotation moves only what standby nodes can take, and reports the shortfall.
- **Test.** `TestRotationDuringAReplacementReshufflesNothingWhateverItsSourcesDo`.
