# Why an S3 deletion waits for two writes to the cluster

Since [bug 7555](../bugs/bug-7555-signed-url-outlives-s3-deletion.md), a private deletion is slower, and gets 503 while the cluster refuses writes. No cheaper rule was found that keeps a signed URL from reading deleted content.

**One write is necessary.** A gateway decides a signed read from the cluster alone. If a deletion were acknowledged without changing the cluster, that read would have the same inputs as before, and so the same result.

**The time is the cluster's.** In six runs of a DeleteObjects of 400 keys on four nodes, a key cost 11 to 19 ms of CPU time on the nodes, 6 to 7 ms on the gateway, and 2.3 to 2.8 ms on the instance.
The call took 0.9 to 2.6 s at a load average of about 110, and 1,000 keys took 13.4 s at 220. The same writes ran in the background before, so the sustained rate was [123 deletions a second](../reviews/hidden-writes-and-s3-moves.md), not 249 to 400.

The options were weighed by reasoning, and none was built.

| Option | Result |
|---|---|
| Fewer transactions of the catalog | The whole instance takes an eighth of the CPU time. |
| Send the add and the deletion together | If the deletion arrives first, the nodes erase the content that the retention must keep. |
| Add the retained reference at the upload, or in the background | A deletion takes one write, but each upload one more, and each object that is never deleted a second record on every shard. The 503 stays. |
| Mark the reference as retained by giving it an expiry | One write, but no write shortens a live reference. The nodes would need a new rule, beside those of d74b435e. |
| Move in the background while the cluster has no issuer | It recovers everything for such clusters. But once an issuer is added, its tokens read whatever still awaits its move, which an outage prolongs without limit. |
| Let no signed token read S3 content | It removes a documented feature. |
