# Bug 7271: an edge sent every retry to a gateway that could not write

- **Found by** a tester, at 5ebfcd10 (`core-edge-pins-writes-to-unwritable-gateway`).
- **Symptom.** After `writer-key retire` of one gateway, with a full spool or beside a partial partition, that gateway's share of all IDs could be neither stored nor deleted through an edge.
- **Cause.** The edge chose by the health of reads alone.
- **Fix.** After a 503, forwarded requests prefer the other gateways for 30 s. If all have refused, the one whose refusal is oldest gets the next.
- **Cost.** Each edge still meets one refusal of such a gateway per 30 s, which the client retries.
- **Test.** `TestRetryThroughAnEdgeLeavesAGatewayThatCannotWrite`.
