# Bug 270: a file that returns twice keeps deleted content

- **Found by** the model tester `extent`, with `extent-repeated-restore-keeps-content`.
- **Symptom.** A node removed returned segments that it had repaired. They were copied back again, and still had deleted content after 200 s.
- **Cause.** The removal kept the indexed size, so the second copy did not count as returned.
- **Fix.** The removal resets that size. The script passes.
- **Test.** `TestRepairedSegmentIsRemovedAfterEachReturn`.
- **Cost.** One reopen per return.
- **Undone.** The reopen was removed (bug 186), so the content stays until a restart. This is now a case of bug 255, and its test is an expected failure of that bug.
