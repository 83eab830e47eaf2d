# Bug 182: a node erases a returning file whose pairs it has not listed as lost (open)

- **Found by** the model that fixed bug 173, in the code. Another showed it in a test of the store, not on the programs.
- **Symptom.** The store removes a file that is being copied back, or has been, in four cases:
  1. It has its full size before the node has missed it, and a read reaches the part that has not arrived.
  2. An earlier release missed it, and the node starts during a preallocated copy.
  3. The index is rebuilt while the file lacks one complete first block.
  4. It returns after a rebuilt index has synced.
- **Cause.** Only the list of lost pairs protects an extent. Case 1 looks like bit rot, and the others look like the garbage of deletions or aborted writes, which must leave the files within minutes.
- **Tried.** Salvaging every file without an indexed pair at a start fixes case 4, but fails `TestStoreMatchesTheModelUnderCrashesAndWriteErrors`.
  Treating a damaged run whose last stored checksum is zero as a short file fixes case 1, and passes the store's tests. It was not adopted, and needs a test on the programs: by the code, any zeroed block
  would then cause a reopen, and so would the erased pairs of an old index, for which a release would also wait.
- **Test.** `TestRestoreSurvivesWithoutListedLostPairs`, an expected failure in all four cases.
