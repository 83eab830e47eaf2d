# Bug 8293: `import` of `lost+found` failed for good once the node had erased its pairs

- **Found by** a tester, at 0699451f, with `hunt-operator-import-fails-after-erasure`.
- **Symptom.** From about 6 minutes after a file was set aside, the runbook's import exited with 1 and said that the file has no pair of this cluster.
- **Cause.** The node zeroes each pair that the cluster no longer needs ([bug 7357](bug-7357-truncated-segment-keeps-deleted-content.md)), and only an empty file was allowed to have none.
- **Fix.** A file of only zeros counts as empty.
- **Test.** `TestImportAcceptsAFileWhosePairsAreAllErased`.
- **Cost.** A file without a pair is read again up to its first other byte.
