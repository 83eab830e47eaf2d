# Test of the fixes of bugs 7580 to 7584, 7610 and 7611

## Found

- [Bug 7771](../bugs/bug-7771-damaged-manifest-erases-segments.md), another trigger of bug 7610. It is fixed, and only its finder has tested that.
- [Bug 7770](../bugs/bug-7770-takedown-misses-renamed-manifest.md), which is open.

## What held

- **First start.** A node of this version or of d74b435e was killed as it created each of five files of its first index. None of the 10 following starts set the index aside.
- **Sweeps.** The nodes of a cluster of d74b435e were killed and upgraded. Older copies then overwrote the segments 21 times, beside uploads, deletions and three kills. All 1,489 saved blobs were read back, and the deleted ones that were checked had left.
- **Clients.** The scripts of bugs 7580 to 7582 pass. None of 18,100 reads through an edge failed during 12 restarts. The browser's fix, bug 7583, was only read.
- **The quick start** works as written, from `gimbal up` on.

## Changed tests

- `TestTakedownOfASiteDeletesItsFilesOrFails` repeated `delete --all` and required the success that was bug 7581. `TestTakedownFailsIfTheManifestIsAlreadyDeleted` now requires the failure.
- `TestFloorRule5IndexBehindTheFloorIsNoHolder` keeps its assertions, and still fails under the mutation `floor-behind-holder`.
- `TestCompactedTablesRequireNoReopen` was renamed to `TestCompactedTablesAreNotRestored`, with the same body.
- `TestClientWithALimitOnOpenReadsRecoversFromAPause` tested a workaround of bug 6062. `TestClientRecoversFromAPauseUnderBlindRetries` requires the same 99% without it. No test now has a caller that limits its own reads.
- By reading, the fault check's new rules weaken no old one. 401 and 451 are allowed only after a matching command has begun, and a cacheable private response only on a signed site path. A write that was never sent and a failed deletion now explain less.
