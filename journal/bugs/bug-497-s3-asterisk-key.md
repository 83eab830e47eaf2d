# Bug 497: A public key that starts with an asterisk answered 403

- **Found by:** The model tester `catalog`, with `catalog-asterisk-key-not-public`.
- **Symptom:** In a private bucket, an anonymous read of the public object `*NEW* cover.png` got `AccessDenied`.
- **Cause:** versitygw matches the wildcard of the policy's `BUCKET/*` literally if it can.
- **Fix:** The resource is `BUCKET*`, whose wildcard meets the slash. The backend checks the rights, as before.
- **Test:** `TestS3PublicKeyMayStartWithAnAsterisk`.
- **Cost and limits:** None.
