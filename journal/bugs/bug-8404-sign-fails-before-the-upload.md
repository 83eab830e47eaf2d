# Bug 8404: `sign` failed before the upload

- **Found by** a review of [bug 8284](bug-8284-sign-prints-a-url-that-fails.md).
- **Symptom.** It exited with 1, although the URL works once the blob is stored. The manual of d74b435e demands no order.
- **Cause.** A wrong owner and a later upload both get 404.
- **Fix.** A 404 is a warning that names the owner.
- **Test.** `TestCommandsAcceptValidUseBesideProxiesAndOtherOwners`. `TestCommandsReportWhatTheyDid` now expects that warning for a wrong owner, instead of a failure.
- **Cost.** A wrong `--owner` exits with 0 again, unless the issuer is limited to another.
