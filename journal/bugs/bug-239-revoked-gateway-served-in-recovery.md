# Bug 239: a recovering leader served a revoked gateway

**Found by** the model tester `admin` at 253fbd9.

**Symptom.** After the controller started on an empty disk, a revoked gateway accepted a token that was created after its revocation.

**Cause.** The caller was checked only at the start of a heartbeat, when the leader had no committee. The poll was then held across the recovery.

**Fix.** The credential is checked under the term's mutex when the heartbeat is recorded and whenever its reply is built. Each new committee ends the sessions that it revokes, which then count as no witness. `status` checks again after its wait.

**Test.** `TestRecoveringLeaderSendsNothingToARevokedGateway` fails without the fix and passes with it.

**Cost.** None known.
