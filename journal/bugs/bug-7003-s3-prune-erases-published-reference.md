# Bug 7003 (fixed): `prune` erases an object whose retention reference was published by ID

- **Found by:** A tester, at d74b435e, with `connector-prune-erases-object-published-by-id`.
- **Symptom:** After `gimbal publish --reference` and a default `prune`, GetObject answered 410.
- **Cause:** A row named a reference only if the visibility matched too, and every unnamed public reference counted as a grant.
- **Fix:** `prune` ends a public reference that is no grant only once its row has another one, or is deleted. Without a row it becomes an orphan.
- **Test:** `TestPruneKeepsAnObjectWhoseRetentionReferenceIsPublic`, `TestPruneKeepsContentWithoutARowAsAnOrphan`.
- **Cost:** None.
