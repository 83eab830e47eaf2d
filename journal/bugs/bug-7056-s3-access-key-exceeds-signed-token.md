# Bug 7056: An access key had more rights than its signed token

- **Found by:** A tester, at d74b435e, with `connector-access-key-exceeds-signed-token` and `connector-prune-erases-objects-of-owner-with-space`.
- **Symptom:** A key from a token that could only delete one blob read and overwrote all of its owner's objects. Such a token could also name an owner that HTTP trims.
- **Cause:** `key create` checked only the right to delete, and a key's requests use the service token.
- **Fix:** `key create` and the periodic key check both refuse a signed token, so existing keys of that kind stop working.
- **Test:** `TestSignedTokenGivesNoAccessKey`.
- **Cost:** Those keys must be replaced. An owner whose name `token create` does not accept can have no key, and reads its objects only by ID.
