# Bug 398: nodes could not enroll again after many lost their identities

- **Found by** a model fixer, who reproduced a tester's lead on real processes with `control-lost-identities-cannot-enroll`.
- **Symptom.** After three of four nodes lost only `identity/`, `enroll approve --replace --force` failed, so their intact data stayed out of reach.
- **Cause.** New keys needed an epoch, and an epoch needed those nodes.
- **Fix.** The error names `approve --read-only`, which certifies the new keys and leaves the member unchanged, as in bug 126. The node then serves reads and is a witness, so `--replace` can follow. `--replace` cannot do this by itself: its success must mean that the old keys are revoked, and a queued revocation would void its own grant.
- **Test.** `TestNodesEnrollAgainAfterAllLoseTheirIdentities` uses the new interface. The script fails without the fix, and both pass with it.
- **Cost.** One more flag, and two enrollments per node.
