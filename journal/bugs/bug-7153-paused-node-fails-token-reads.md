# Bug 7153: one paused node failed a token's reads, and an edge took 3 s to refuse

- **Found by** testers, at d74b435e, with `record-paused-node-fails-token-reads`, `edge-silent-node-refuses-token-reads` and `review-edge-token-refusal-takes-seconds`.
- **Symptom.** A token without `blob` read cached content that its owner also had in S3. With one node paused, each read took 0.8 s or got 503. With more than `f` paused, an edge refused after 0.8 s per gateway.
- **Cause.** Every such read listed all references of the blob, and that listing waited for every owner. An edge asked one gateway after another for it, outside the read's deadline.
- **Fix.** The listing is gone. The read's own check decides at `f + 1` shards, within the read's deadline, and is cached; see [One decision for each read](../design/audience-scopes.md), which also has the cost.
- **Tests.** `TestNodesDecideForTheScopeOfAnAudience` with a silent node, and `TestCachedReadInAScopeNeedsNoOtherProcess`. `TestTicketRequestSkipsAPausedGateway` provoked its requests by such reads, and now sends them itself.
