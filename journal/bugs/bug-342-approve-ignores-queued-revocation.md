# Bug 342: `enroll approve` issued a grant that a queued change voided

**Found by** the model tester `upgrade`, with `upgrade-approve-ignores-queued-revocation`.

**Symptom.** With too few nodes for an epoch, `approve --replace` failed but stayed queued. A later `approve` exited 0, and the queued revocation voided its grant.

**Cause.** The shortcut for unchanged enrollments (bug 126) compared the request with the committee only.

**Fix.** The shortcut does not apply while a revocation or an edit of that member is queued; approvals of admins and read-only gateways check the queue too. An enrollment that needs an epoch is no longer queued while no majority of the witnesses is up. Otherwise a failed `--replace` would keep expired nodes from enrolling, and so from ever starting that epoch.

**Test.** `TestEnrollmentFailsWhileItsRevocationIsQueued` and `TestFailedReplacementDoesNotVoidALaterEnrollment` fail before and pass after. The script passes with all five nodes approved.

**Cost.** Such an enrollment must be repeated once the nodes run, as before, since it yielded no grant.

**Rejected without a trial.** A grant for an epoch above the reserved one: each change of leader raises the reservation.
