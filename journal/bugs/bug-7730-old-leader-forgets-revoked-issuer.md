# Bug 7730: a leader of d74b435e forgot the revoked issuers

- **Found by** a tester of this version's fixes.
- **Symptom.** An issuer is revoked under this version, and a leader of d74b435e then changes the policy. `issuer add` accepted the same name and key again, and the revoked tokens got 200.
- **Cause.** That leader dropped `Policy.RevokedIssuers`, which it does not know.
- **Fix.** The fingerprints are in one entry of `Policy.Issuers`, which it preserves. The entry has an invalid name and no parsable key, so it accepts no token. The field is gone.
- **Cost.** 12 bytes per revocation instead of 9. While d74b435e leads, `issuer list` shows the entry `(revoked)`, and `issuer add` has [bug 7204](bug-7204-added-issuer-revives-revoked-tokens.md).
- **Test.** `TestIssuerStaysRevokedAfterAPolicyChangeOfAFormat3Leader`. It signs the old leader's policy itself.
