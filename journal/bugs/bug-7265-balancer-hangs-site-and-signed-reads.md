# Bug 7265: the proxy files let reads wait 10 minutes for a paused gateway

- **Found by** a tester, at d74b435e (`field2-balancer-hangs-site-and-signed-reads`).
- **Symptom.** Reads of sites and signed URLs had no status after 45 s.
- **Cause.** Both files took only `/v1/blobs/` for reads.
- **Fix.** Every GET and HEAD is a read, except listings. A signed URL is hashed without its token, and a site's file by its path.
- **Cost.** None.
- **Test.** `TestLoadBalancerRecipesRouteSitesAndSignedReadsAroundAPausedGateway`.
