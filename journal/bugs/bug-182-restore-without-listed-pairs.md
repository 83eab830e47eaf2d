# Bug 182: a node erases a returning file whose pairs it has not listed as lost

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
- **Test.** `TestRestoreSurvivesWithoutListedLostPairs`, an expected failure in cases 2 and 3.

## Fix of cases 1 and 4

- **Case 1.** The store no longer reopens for a returned file, which removes the objection above. A pair with a stored checksum of 0 is listed as lost and as unreadable: its bytes stay, and it is retried.
  Its segment does not count as returned, which would stop the erasure of the other pairs. The searches at a start for pairs that the store erased itself are exempt.
- **Case 4.** After a shutdown, a file that the store did not leave is salvaged ([bug 260](bug-260-deletion-while-segment-is-missing.md)). After a crash, so is every file without an indexed pair, but only in a store
  that has once started empty or old (key `h`). Any other store lists all its missing segments. Removals are now synced: without that, four simulation tests found removed files indexed again after a power loss.
- **Tests.** `TestRestoreOfAnUnlistedSegmentSurvives`, `TestPreallocatedCopyOverIndexedPairsSurvives`, `TestSegmentThatReturnsAfterAnIndexLossAndACrashIsSalvaged`, `TestZeroedPairDoesNotDelayErasure`.
  On the programs, with 7 nodes and one run of each case, 16 of 16 blobs were unreadable before, and none after.
- **Cost.** A zeroed pair is read again every 2 s until it is repaired, and a release waits for its confirmation. After a crash, a store with `h` indexes the pairs of a just emptied file again, until they are collected.
- **Open.** Cases 2 and 3: a start sees an unfinished copy of pairs that no index lists. Its zeros look like an erased extent or an aborted write. Keeping such a file would keep deleted content in every segment that ends in one.
  By the code, a file is not protected either if it overwrites a new segment that has taken its number since the index was lost.

## Two more open cases

The model tester `erase` showed both on the programs, on one node, and also at c227f37. They were found too late for a tested fix, so none was tried.

- **Case 5** (`erase-stale-size-removes-returned-segment`, with `ERASE_TRUNCATE=1`). A truncated segment has its size in key `n`. After a rollback, 253fbd9 misses the file and leaves `n` unchanged. The file is put back, and the node is upgraded
  with a read-only index. It skips the salvage, trusts the stale size, and removes the file. Untried: counting such a segment as returned if it has no indexed pair.
  The expected failure is `TestReadOnlyIndexKeepsAReturnedTruncatedSegmentAfterARollback`.
- **Case 6** (`erase-unverified-mark-erases-zeroed-pair`), a remainder of case 1. A pair reads as zeros while the index is read-only, so its key `l` is not durable. A deletion marks its segment `.unverified`, and the next start takes
  every zeroed pair there for one that it erased itself, and erases the rest of it. Untried: exempting only pairs whose first block is zeros.
  The expected failure is `TestZeroedPairSurvivesADeletionInItsSegmentWithAReadOnlyIndex`.

## How it ended

Closed by the [one-writer store](../design/one-writer-store.md). A file that the index does not list is never erased, so cases 2, 3 and 5 end in `lost+found/`. Cases 1 and 6 are writes into a listed segment, which count as damage. Tests: `TestReturnedSegmentIsSetAsideWheneverItsCopyStalls`, `TestMigrationSetsAnUnfinishedCopyAside`, `TestSegmentNumbersAreNeverReused`.
