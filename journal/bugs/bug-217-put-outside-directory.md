# Bug 217: `put DIRECTORY` published files outside it

- **Found by:** The model tester `client` and the model tester `service`, with `client-put-leaves-tree`,
  `service-put-follows-late-symlink`.
- **Symptom:** An outside file became public through `LINK/../DIRECTORY`, and through a link created during the upload.
- **Cause:** Listed paths were cleaned lexically and opened again without a check.
- **Fix:** The listing uses `os.Root`, paths keep `..`, and an opened file must be the listed inode.
- **Test:** `TestPutFilesResolvesTheParentOfASymbolicLink`, `TestPutFilesFollowsNoLinkCreatedAfterTheListing`.
- **Cost and limits:** A file replaced by a rename during the command fails.
