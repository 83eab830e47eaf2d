# A second process replaced a node's reports

- **Found by:** model tester `node`.
- **Symptom:** A killed node stayed `active`.
- **Cause:** Any incarnation could take over the session.
- **Fix:** A node asks its registered address for the incarnation, and suspends its heartbeats if another answers. The leader counts a node with alternating incarnations as failed.
- **Test:** `TestOnlyTheProcessAtTheRegisteredAddressSendsHeartbeats`, `TestNodeWithTwoProcessesCountsAsFailed`.
- **Cost and limits:** One call per node every 4 s. A copy that starts after the original has stopped is only flagged `unreachable`.
