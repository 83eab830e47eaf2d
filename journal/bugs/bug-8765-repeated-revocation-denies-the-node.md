# Bug 8765: a slow revocation of a node succeeded but reported an unknown name

- **Found by** `TestRemovedRevokedAndReplacedNodesLoseAccess`, on overloaded cores.
- **Symptom.** `revoke node b` failed with `no node is named "b"`, although it had revoked that node.
- **Cause.** The client repeats a call that has waited 5 s for its epoch. The first attempt had unregistered the node by then, and only a member's name was accepted.
- **Fix.** The name of a node in the committee's revocations is accepted too. Revoking it again voids no valid certificate.
- **Test.** `TestRepeatedRevocationAcceptsAnUnregisteredNode`.
- **Cost.** `revoke node` of a removed node now succeeds and starts an epoch, as it does for a revoked gateway.
