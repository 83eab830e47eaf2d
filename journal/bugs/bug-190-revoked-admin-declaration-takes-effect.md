# Bug 190: a revoked admin's refused `declare-lost` took effect

- **Found by** the model tester `authority`, with `authority-revoked-admin-declaration-takes-effect`.
- **Symptom.** The command reached a leader with an empty store before any node did, and failed with `the certificate is revoked`. Four nodes on empty mounts applied it, and 12 of 16 saved blobs got 404.
- **Cause.** The caller was checked on arrival. While the declaration waited for its nodes, the leader merged the revocation, and checked again only after it had marked their sessions.
- **Fix.** The leader checks the caller under the lock with which it marks them. Policy changes and `restore` check it in the same way.
- **Test.** `TestDeclarationOfARevokedAdminDoesNotReachNodesOnEmptyDisks` fails without the fix and passes with it. The script passes.
- **Cost.** None. No format changes.
