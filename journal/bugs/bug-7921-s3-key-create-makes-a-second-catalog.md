# Bug 7921: `gimbal-s3 key create` made a second catalog

- **Found by** a tester, at d74b435e.
- **Symptom.** Without the server's `--dir`, the command created a catalog below the working directory, and printed a key that the server lacked.
- **Cause.** It created a missing catalog at the default location too.
- **Fix.** It creates one only where `--dir` or `--catalog` names it, and otherwise fails. A mistyped path still gets a new catalog, and the message that says so.
- **Test.** `TestS3KeyCreateCreatesOnlyACatalogThatIsNamed`.
- **Cost.** A first installation in the default directory must name it once.
