# A cancelled removal reset the weight

- **Found by:** model tester `rotation`.
- **Symptom:** A node of weight 25 returned with 100.
- **Cause:** The committee stored the weight 0 during a removal.
- **Fix:** It keeps the weight.
- **Test:** `TestCancelledRemovalKeepsTheWeight`.
- **Cost and limits:** None known.
