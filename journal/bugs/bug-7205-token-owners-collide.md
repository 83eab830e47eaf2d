# Bug 7205: two owners of signed tokens were one

- **Found by** a tester, at d74b435e: `review-token-owners-collide`.
- **Symptom.** A token for `ada-\ud83e` read the private upload of `ada-\ud83d`.
- **Cause.** `encoding/json` replaces unpaired surrogates and invalid bytes with U+FFFD before `ValidateOwner` sees them.
- **Fix.** An owner with U+FFFD is refused. Blobs that such tokens wrote stay, and a token that may delete all references removes them.
- **Test.** `TestOwnersThatJSONWouldMergeAreRefused`.
