# Bug 333: a restarted gateway refuses blobs with an expiry in an outage

**Found by** the model tester `history`, with `history-restarted-gateway-expiry`.

**Symptom.** With 20 shards on owners and 4 on a source, 0 of 20 blobs with an expiry were served.

**Cause.** Without a sample of `f + 1` owners' clocks, a gateway lets the nodes judge every expiry. Only owners' votes counted for that.

**Fix.** A status that calls the blob live until no later than the record's expiry counts too, so sources do.

**Test.** `TestRestartedGatewayTakesTheExpiryFromASourceInAnOutage`. Test and script fail without the fix and pass with it.

**Cost.** None. Such results are not cached until the gateway has a clock sample.
