# Bug 7204: adding an issuer again revived its revoked tokens

- **Found by** a tester, at d74b435e: `use-added-issuer-revives-revoked-tokens`.
- **Symptom.** After `issuer revoke shop`, repeating the original `issuer add` exited 0, and every revoked URL worked again.
- **Cause.** The policy forgot a revoked issuer.
- **Fix.** It keeps a fingerprint of the name and the key, and `issuer add` refuses that pair for any owner. A collision could only refuse an addition.
- **Cost.** 9 bytes of the policy per revocation. After 100,000, no issuer can be added. Revocations by d74b435e left no record.
- **Test.** `TestRevokedIssuerCannotBeAddedAgain`.
