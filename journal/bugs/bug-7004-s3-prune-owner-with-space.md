# Bug 7004 (fixed): `prune` erases the objects of an owner whose name ends in a space

- **Found by:** A tester, at d74b435e, with `connector-prune-erases-objects-of-owner-with-space`.
- **Symptom:** GetObject answered 410 after `prune`.
- **Cause:** HTTP trims `X-Owner`, so the cluster had the references under another name than the bucket, and no row matched them.
- **Fix:** `prune` and a restore compare the trimmed name. A row also keeps every reference with its blob and name, whoever owns it.
- **Test:** `TestPruneAndRestoreKeepTheObjectsOfAnOwnerWithATrailingSpace`.
- **Cost:** None.
