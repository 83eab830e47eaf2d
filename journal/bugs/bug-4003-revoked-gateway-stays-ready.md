# Bug 4003: A revoked gateway without a route to the controllers stayed ready

- **Found by:** The model tester `restore`, with `restore-revoked-gateway-stays-ready`.
- **Symptom:** 45 s after its revocation, `/readyz` was 200 while uncached reads got 503.
- **Cause:** Only a controller tells a gateway that it is revoked. The nodes close its connections, which it took for an outage of the whole cluster.
- **Fix:** A node that completes the TLS handshake is running. If the owners of `f + 1` shards then close the connection without a reply, the gateway counts as cut off, and fails `/readyz` after 20 s.
- **Test:** `TestRevokedGatewayWithoutAControllerIsNotReady` times out without the fix. The script passes, as do `rotation-readyz-in-cluster-outage` and `gateway-isolated-stays-ready`.
- **Cost:** None measured. No message changes.
