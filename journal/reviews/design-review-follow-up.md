# Follow-up of the design review of d74b435e

The review had left these items as read in the code only. Those of the controller, S3, cgroups and tickets are not covered here. Times are from a host with far more load than cores.

| Item | Verdict |
|---|---|
| `Prewarmer.Run` retries without backoff | Confirmed and fixed: [bug 8342](../bugs/bug-8342-prewarm-retries-without-backoff.md). |
| `takeUrgentBatch` and `takeRiskiestBatch` scan the repair queue under the mutex | Confirmed, not changed. A scan of 65,536 pairs takes 2.2 to 3.2 ms (`BenchmarkRepairSelection`), nearly all of it in loading each pair's fields. A rebuild queues about 16,384 to 24,576, unless the node has over 256 partitions. That costs CPU time, but is no hang. An index by risk would have to follow each view, each awaited commit and every edit of the queue. |
| `mergeRevocations` drops an epoch above 8,192 entries, so the disk cache misses deletions | Already fixed: a purge asks `HasFeedGap`. See `TestDeletedContentLeavesTheDiskCacheAfterATableHasOverflowed`. |
| The renewal of a site's manifest accepts a reference of S3 | Already fixed by [bug 7152](../bugs/bug-7152-token-download-outlives-deletion.md): the manifest's reader has the token's scope. |
| The 307 of `/v1/sites/ID` lacks CORS | Already fixed by [bug 7263](../bugs/bug-7263-site-redirect-breaks-links.md). See `TestRedirectKeepsItsFileAndAllowsEveryOrigin`. |
| A precompressed file is sent encoded to `Accept-Encoding: identity` | True, not changed. The URL names the compressed file, `Content-Encoding` is correct, and the manual says that nothing is negotiated. Decoded bytes would match neither the blob ID in `ETag` nor its ranges. Omitting the header would need `Vary` and a second entity tag, and gives the client the same bytes. |
| `acceptProxyHeader` guesses whether a PROXY header is present | True, not changed. It guesses only for a peer in `--trusted-proxy`. A TCP balancer without the header sends the same bytes as an HTTP proxy, so only a new setting could tell them apart. The manual requires the header. |
| `putSite` beside a paused gateway | Fixed: [bug 8340](../bugs/bug-8340-browser-site-upload-waits-for-paused-gateway.md). |
| A site's read waits 10 s for its manifest | Fixed: [bug 8341](../bugs/bug-8341-site-read-waits-for-its-manifest.md). |
| A read error holds a drain | [Tried, and kept](../design/unreadable-pair-in-a-drain.md). |

## Work before a size check

The parsers that a client, gateway or node can reach, without those of S3. All but the first two rows are from reading.

| Parser | Verdict |
|---|---|
| CBOR messages that nest arrays | 160 times their size. Fixed: [bug 8343](../bugs/bug-8343-nested-reply-exhausts-memory.md). |
| Manifests | Bounded, not changed. An ordinary one of 250,000 files allocates 185 MiB in 1.3 s. With 63 MiB in one path, type, ID, number or field name, `encoding/json` allocates 191 to 503 MiB in total before the value is seen. Ten million unknown fields take 7.9 s and 2.4 GiB of short-lived allocations, and 63 MiB of decomposed paths 7.5 s. Only 64 MiB of large manifests load at a time, each needs an upload, and errors are cached. A limit per value would refuse stored manifests that are valid. |
| Pages of revocation tables | The count was unchecked. Fixed with bug 8343. |
| Flat CBOR messages, heartbeats included | Each array or map has at most 131,072 elements, and each type a fixed number of them. |
| RPC frames, and bodies of the controller's API | The stated size is checked, or the reader limited, before the allocation. |
| Committees, policy deltas, blocklists | The signature precedes the decompression, which is limited. A delta checks each step. A blocklist is no larger than its input. |
| Signed tokens | 4,096 bytes, checked first. |
| `Range`, `X-Forwarded-For`, `Content-Digest`, queries | Within the 32 KiB of a request's header. Ranges are counted while they are parsed. |
