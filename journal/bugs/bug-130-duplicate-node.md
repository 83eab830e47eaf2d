# A second process replaced a node's reports

- **Found by:** model tester `node`.
- **Symptom:** A killed node stayed `active`.
- **Cause:** Any incarnation could take over the session.
- **Fix:** A node asks its registered address for the incarnation, and suspends its heartbeats if another answers. The leader counts a node with alternating incarnations as failed.
- **Test:** `TestOnlyTheProcessAtTheRegisteredAddressSendsHeartbeats`, `TestNodeWithTwoProcessesCountsAsFailed`.
- **Cost and limits:** One call per node every 4 s.
- **Second fix:** A copy that started after the original had stopped was `active`, with the flag `unreachable`. Heartbeats now say whether the node's call to its own address failed. If its peers fail too, its state is `down`. `TestCopyOfAStoppedNodeAtAnotherAddressIsDown` fails without that.
