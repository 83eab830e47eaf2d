# Bug 7582: `put` of a directory failed on a growing file

- **Found by** a tester, at 2f8e9b78 (`retest-clients-put-fails-growing-file`).
- **Symptom.** Without `--visibility`, a log that was being appended to got 400. The client of d74b435e stored it.
- **Cause.** The hash from the check of bug 7251 was sent as the expected ID.
- **Fix.** A new file is hashed again while it is sent. Beside a private file the checked hash stays, so that a change publishes nothing.
- **Cost.** New files are hashed twice.
- **Test.** `TestFileThatChangesAfterItsCheckIsStoredUnlessBesideAPrivateOne`.
