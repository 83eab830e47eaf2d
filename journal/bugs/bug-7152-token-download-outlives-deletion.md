# Bug 7152: a token's download continued on a reference of S3

- **Found by** a tester, at d74b435e, with `review-token-download-outlives-deletion`.
- **Symptom.** After the deletion of the plain reference, a new read got 404, but a running one received all 48 MiB. The manifest of a site had the same gap.
- **Cause.** S3 was excluded by a second check when the read opened. Its renewals accepted any reference of the owner.
- **Fix.** Every renewal is for the token's scope; see [One decision for each read](../design/audience-scopes.md), which also has the cost.
- **Tests.** `TestResponseEndsWithTheLastReferenceInItsScope`, `TestReferenceOutsideTheScopeSupportsNoDeletedRecord`.
