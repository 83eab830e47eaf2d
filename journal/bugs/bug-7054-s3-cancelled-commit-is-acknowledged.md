# Bug 7054: A commit that PostgreSQL had not replicated got 200

- **Found by:** A tester, at d74b435e, with `connector-cancelled-commit-is-acknowledged`.
- **Symptom:** The synchronous replica was down, and an administrator cancelled the waiting commits. Four of four uploads got 200, and NoSuchKey after the promotion.
- **Cause:** PostgreSQL answers such a commit with a success and a warning, and the catalog ignored notices. So did the wait before the first read after a recovery.
- **Fix:** Any warning during a transaction makes its outcome unknown, which is 503. Each session sets `client_min_messages`, so that no setting hides it.
- **Test:** `TestCommitWhoseReplicationWaitIsCancelledFails`.
- **Cost:** None without a warning. The cancelled commit is still visible on the primary (bug 175).
