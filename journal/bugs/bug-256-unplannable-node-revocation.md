# Bug 256: a node could not be revoked while no other could gain slots

- **Found by** the model tester `quorum`, with `quorum-unplannable-node-revocation`.
- **Symptom.** With all other nodes in maintenance, `revoke node --force` failed, even for a standby.
- **Cause.** The command also removes the node, and the fix of bug 391 excluded every change that moves slots.
- **Fix.** The removal of a revoked node needs no plan. Its slots move in a later epoch.
- **Test.** `TestNodeIsRevokedWhileNoOtherCanGainSlots` and the script fail without the fix and pass with it.
- **Cost.** Its shards count as failed until another node can gain them.
