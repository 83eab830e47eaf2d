# Bug 8403: `sign` failed behind a CDN for a URL that works

- **Found by** a tester, at 25a950c9, with `check-tools-sign-fails-behind-cdn`.
- **Symptom.** It exited with 1 and "the URL does not work", while the URL got 200.
- **Cause.** The check of [bug 8284](bug-8284-sign-prints-a-url-that-fails.md) sends its token in `Authorization`, which a CDN may drop. It took the anonymous request's 401 for a refusal of the token.
- **Fix.** If an unsigned token gets the same answer, it only warns.
- **Rejected.** A check through the signed path would put a current token for a `--not-before` launch into the CDN's log.
- **Test.** `TestCommandsAcceptValidUseBesideProxiesAndOtherOwners`.
- **Cost.** One more request after a 401.
