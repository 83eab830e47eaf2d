# Bug 7201: a hung disk froze the policy

- **Found by** a tester, at d74b435e: `edge-hung-disk-freezes-policy`.
- **Symptom.** While writes to a gateway's data directory hung, it served blocked blobs and let a revoked token delete, without limit. An edge with a hung disk answered 503 from the next epoch on.
- **Cause.** The agent persisted each document while it held the lock that the next one needs. An edge also wrote the gateways' addresses in the loop that polls them.
- **Fix.** Gateways and edges write these files in the background, and wait at most 250 ms for an idle disk. The files fence nothing. Any other stall now [ages the policy](../design/policy-age.md).
- **Cost.** A process that stops while its disk is slow can restart with older documents, which it does not use until they are confirmed.
- **Test.** `TestHungDiskKeepsNoGatewayOrEdgeFromAdoptingDocuments`.
