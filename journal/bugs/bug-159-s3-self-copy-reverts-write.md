# Bug 159: A header update undid a concurrent upload, withdrawal or deletion

- **Found by:** The model tester `connector`, with `connector-s3-self-copy-reverts-write`.
- **Symptom:** CopyObject onto its own key overlapped another change of the key, and both succeeded. The key then had the old content, publicly.
  Of 30 rounds each, 11 uploads, 22 withdrawals and 22 deletions were undone.
- **Cause:** The copy read its source's row, made three writes to the cluster, and committed with only the caller's preconditions.
- **Fix:** The commit requires that the key still has the source's reference, and otherwise answers 409 `OperationAborted`. Every public write also
  checks its precondition between its reservation and its publication, so a refused copy does not publish a withdrawn blob for a moment.
  A multipart copy onto its own key no longer undoes a withdrawal. That it could still replace newer content became bug 169.
- **Test:** `TestS3SelfCopyUndoesNoConcurrentChange`. Six of its seven cases failed without the fix.
- **Cost:** One more catalog query per public write and per completion. Of two concurrent header updates, one can get 409.
- **Not tried:** Restarting the copy inside the request. Each attempt would use one of the request's few confirmations of its client.
