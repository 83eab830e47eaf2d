# Bug 5201: a failed `approve --replace` revoked the admin

- **Found by** a model tester, on real processes with four of seven nodes stopped.
- **Symptom.** The approval failed, but the admin lost its access at once, and no approval of that name worked until an epoch could start. The manual says that such an approval changes nothing.
- **Cause.** For an admin or an edge, the command sends a plain revocation first, which the leader queues in an outage.
- **Fix.** That change has `IsReplacement`, so the leader refuses it where it refuses an enrollment. A leader of 81d8f49 ignores the field.
- **Test.** `TestFailedReplacementOfAnAdminsKeysRevokesNothing`.
