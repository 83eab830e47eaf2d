# Bug 374: Through the edge, each retry of a private read started a new fetch

- **Found by:** The model tester `slice`, with `slice-edge-private-retries-restart-fetch`.
- **Symptom:** With 12 gateways and node links of 10 Mbit/s, `gimbal get` of a private 10 MB blob failed after 31 s on an idle cluster.
- **Cause:** A gateway that refuses after 0.8 s keeps its fetch for the retry, but the edge sent reads with a token to the least busy gateway.
- **Fix:** Every GET of a blob is hashed by ID, range and client address. So is a request for frames, which the S3 service sends.
- **Test:** `TestEdgeSendsTheRetriesOfAReadWithATokenToOneGateway`.
- **Cost:** One client's reads of one range use one gateway, however busy it is.
