# Bug 8292: `import` of an ext4 data disk imported nothing unless run by root

- **Found by** a tester, at 0699451f, with `hunt-operator-import-refuses-ext4-disk`.
- **Symptom.** `open .../lost+found: permission denied`, and 10 of 10 blobs stayed lost.
- **Cause.** Since [bug 7108](bug-7108-import-skips-sibling-directories.md) the command lists what lies beside a store, and any error ended it.
- **Fix.** It imports the rest, and reports that directory as `failed`. The exit status stays 1, since `fsck` may have moved segments there. The message names the two ways to succeed: root, or only the store. Any other directory that cannot be listed still ends the command, since it may hold an index with deletions.
- **Test.** `TestImportContinuesBesideTheLostAndFoundOfExt4`.
- **Cost.** None.
