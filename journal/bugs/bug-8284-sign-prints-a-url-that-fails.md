# Bug 8284: `sign` succeeded with a URL that cannot work

- **Found by** a tester, at d74b435e, by hand.
- **Symptom.** It exited with 0 for a wrong `--owner`, an unknown `--issuer`, or a site without `--site`. Only the buyer saw the error.
- **Cause.** It asked nobody.
- **Fix.** It prints the URL, and then reads the blob with a token of the same claims that is valid for 5 minutes. A refusal fails the command. No answer within 3 s is a warning, since signing works offline.
- **Test.** `TestCommandsReportWhatTheyDid`. `TestTokensOfPyJWTAndOfTheSignCommandServePrivateContent` now signs the token of a forbidden owner with PyJWT, and expects the same 401.
- **Cost.** Two requests, and a download of a manifest or other JSON of up to 64 MiB. [Bug 8404](bug-8404-sign-fails-before-the-upload.md) made a 404 a warning.
