# Bug 7730 (open): a leader of d74b435e forgets the revoked issuers

- **Found by** a tester of this version's fixes.
- **Symptom.** An issuer is revoked under this version, and a leader of d74b435e then changes the policy. `issuer add` accepts the same name and key again, and the revoked tokens get 200.
- **Cause.** That leader drops `Policy.RevokedIssuers`, which it does not know.
- **Possible fix.** Keep the list in a field that d74b435e preserves, which would be code for older processes. Not tried.
- **Test.** `TestIssuerStaysRevokedAfterAPolicyChangeOfAFormat3Leader`, an expected failure. It signs the old leader's policy itself.
