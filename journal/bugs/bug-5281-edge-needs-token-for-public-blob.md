# Bug 5281: A token's revocation reset a public stream at an edge

- **Found by:** Revoking a token during slow downloads from a gateway and from an edge.
- **Symptom:** The download of a public blob completed at the gateway, and was reset at the edge. A public read with a token also got 503 if its gateway
  could not check that token yet.
- **Cause:** A gateway refused every read of an edge whose token it did not accept.
- **Fix:** As over HTTP, such a read gets what the public may, and the token's error replaces a 404.
- **Tests:** `TestPublicStreamOfAnEdgeOutlastsTheTokenOfItsReader` and `TestGatewayThatLacksATokenServesAnEdgeOnlyPublicBlobs`, which failed without it.
