# Bug 268: a revocation could not be repeated after a restore

- **Found by** the model tester `restore`, with `restore-revocation-cannot-be-repeated`.
- **Symptom.** A gateway had enrolled and been revoked after the backup. It served new blobs again, and `revoke gateway --force` failed.
- **Cause.** The leader refused every name that its committee lacked.
- **Fix.** A cluster that has skipped lost epochs revokes an unknown node or gateway with `--force`. Any other still refuses, since the name must be misspelled.
- **Test.** `TestUnknownNameIsRevokedOnlyByForceAfterARestore` fails without the fix and passes with it. The script passes.
- **Cost.** In such a cluster, `--force` also accepts a misspelled name.
