# A full cluster could not grow

- **Found by:** model tester `rotation`.
- **Symptom:** `activate --wait` exited 0 and moved nothing.
- **Cause:** A full node was unavailable, which fixed its slot count.
- **Fix:** Outside rotations it has a headroom of 0 instead.
- **Test:** `TestFullNodesGiveSlotsToAnActivatedNode`.
- **Cost and limits:** None known.
