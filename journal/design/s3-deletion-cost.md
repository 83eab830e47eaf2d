# Why an S3 deletion waits for two writes to the cluster

Since [bug 7555](../bugs/bug-7555-signed-url-outlives-s3-deletion.md), a private deletion is slower, and gets 503 while the cluster refuses writes. No cheaper rule was found that keeps a signed URL from reading deleted content.

**One write is necessary.** A gateway decides a signed read from the cluster alone. If a deletion were acknowledged without changing the cluster, that read would have the same inputs as before, and so the same result.

**The time is the cluster's.** In six runs of a DeleteObjects of 400 keys on four nodes, a key cost 11 to 19 ms of CPU time on the nodes, 6 to 7 ms on the gateway, and 2.3 to 2.8 ms on the instance.
The call took 0.9 to 2.6 s at a load average of about 110, and 1,000 keys took 13.4 s at 220. The same writes ran in the background before, so the sustained rate was [123 deletions a second](../reviews/hidden-writes-and-s3-moves.md), not 249 to 400.

These options were weighed by reasoning. The cost remains as [bug 8373](../bugs/bug-8373-s3-private-deletion-waits-for-the-cluster.md).

| Option | Result |
|---|---|
| Fewer transactions of the catalog | The whole instance takes an eighth of the CPU time. |
| Send the add and the deletion together | If the deletion arrives first, the nodes erase the content that the retention must keep. |
| Add the retained reference at the upload, or in the background | A deletion takes one write, but each upload one more, and each object that is never deleted a second record on every shard. The 503 stays. |
| Mark the reference as retained by giving it an expiry | One write, but no write shortens a live reference. The nodes would need a new rule, beside those of d74b435e. |
| Move in the background while the cluster has no issuer | It recovers everything for such clusters. But once an issuer is added, its tokens read whatever still awaits its move, which an outage prolongs without limit. |
| Let no signed token read S3 content | It removes a documented feature. |

## Measured prototypes

The builds ran side by side on one cluster of four nodes, and alternated in four rounds, at a load average of 140 to 230 on 32 cores. One after the other, a single build took 8.7 to 14.5 s for 1,000 keys, which hid every difference.

| Prototype | Measure | Catalog | Unchanged | Prototype |
|---|---|---|---|---|
| No wait for a move's two transactions | Median ms of a deletion | SQLite | 48, 52, 37, 41 | 48, 40, 38, 39 |
| | | PostgreSQL | 50, 59, 45, 50 | 45, 55, 38, 46 |
| | Seconds for 300 keys | SQLite | 2.5, 2.4, 2.3, 1.4 | 3.2, 2.3, 2.1, 0.7 |
| | | PostgreSQL | 2.4, 2.2, 2.4, 1.4 | 2.7, 2.4, 1.7, 1.2 |
| 256 concurrent moves in DeleteObjects instead of 64 | Seconds for 1,000 keys | SQLite | 6.4, 7.0, 9.1, 6.9 | 5.6, 6.6, 8.1, 6.7 |
| | | PostgreSQL | 6.2, 7.3, 8.8, 6.3 | 5.1, 6.8, 7.9, 6.7 |
| | Median ms of an upload meanwhile | SQLite | 156, 147, 218, 152 | 311, 362, 539, 427 |
| | | PostgreSQL | 134, 139, 181, 138 | 310, 404, 411, 479 |

The first omits `BeginMove`, which is unsafe, so its gain of under 10% bounds that of a move which begins in the deletion's own transaction. The second gains 7%, and makes other writes 2.5 times slower. Neither was kept.

CPU profiles show no dominant function. An add takes a lookup and a commit, and a deletion also a reservation. Signature checks are 20% of the gateway's time and 7% of a node's. A large gain needs fewer writes, or writes in batches, which the nodes' protocol lacks.
