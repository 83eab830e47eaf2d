# Bug 237: an admin registers a writer key

**Found by** the model tester `service`, with `service-admin-adds-writer-key`.

**Symptom.** The control API accepted a writer key from an enrolled admin.

**Cause.** Only the command checked for the authority.

**Fix.** The leader answers 403 to added nodes and writer keys unless the caller holds the authority.

**Test.** `TestEnrolledAdminCannotAddMembersOrWriterKeys`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** None.
