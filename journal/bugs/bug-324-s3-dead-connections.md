# Bug 324: Reads failed for minutes after idle connections were dropped

- **Found by:** The model tester `field`, with `field-dead-catalog-connections`.
- **Symptom:** 5 of 5 reads answered 503 after 30 s each. With dropped gateway connections, one took 40 s.
- **Cause:** pgx pinged an idle connection with the query's whole timeout. The gateway client tried one dead connection after another.
- **Fix:** The ping has a timeout of 1 s. A failed request to a gateway closes all idle connections.
- **Test:** `TestReadSucceedsAfterIdleConnectionsAreDropped`, `TestS3ReplacesAllGatewayConnectionsThatAFirewallHasDropped`.
- **Cost and limits:** A query waits up to 2 s for dead connections, and one read 5 s for a dead gateway connection.
