# Bug 7151: an edge served a private S3 object to a token without `blob`

- **Found by** testers, at d74b435e, with `record-edge-serves-s3-object-to-token` and `edge-stale-node-opens-s3-object`.
- **Symptom.** The owner had deleted a plain reference and kept the S3 object. With one stale node, about a tenth of the cold reads through an edge got the content.
- **Cause.** The edge combined the gateway's decision for the owner with the provisional record. That was the deleted plain one, so the edge skipped its check for S3.
- **Fix.** The gateway decides for the token's scope; see [One decision for each read](../design/audience-scopes.md), which also has the cost.
- **Tests.** `TestReadsShareNoResultAcrossScopes`, `TestNodesDecideForTheScopeOfAnAudience`.
