# Test of the proxy files, S3's retries and the browser's routing (model-tested)

It ran on the unchanged programs of 0699451f. Each find repeated, and passed without its trigger. This test fixed none. nginx had one worker process.

## Finds

| Trigger | Effect | Cause |
|---|---|---|
| An SDK's response is lost, and another client changes the bucket before the retry | DeleteObjects deletes an object of the next bucket, and PutObject publishes a deleted private one. CreateBucket, DeleteBucket and PutBucketCors take effect twice. | An invocation's record depends on the bucket's ID, and bucket operations have none. |
| The source of an unfinished multipart copy is deleted and purged | A signed URL still reads it, through a reference that lasts 7 days. | A token reads through `s3-part/`. A late part and DeleteBucket leave that reference behind. |
| A write with `If-Match` gets 503 after its commit | The retry gets 412, although the object has changed. | The precondition precedes the lookup of the invocation. |
| One of two gateways is cut off behind `deploy/nginx.conf` or `deploy/haproxy.cfg` | 4 to 13 of 20 blobs are unreadable. HAProxy avoids the gateway only if that still reaches a controller. | Every retry hashes to it, and a 503 moves no request. |
| The documented restart of two gateways behind nginx | All reads get 502 for 5 s. | The first gateway is still marked as failed. |
| Two reads of a site's root without its slash, with a query of 4,000 bytes, behind nginx | All requests get 502. | The redirect exceeds `proxy_buffer_size`, which marks the gateway as failed for 10 s. |
| A gateway is paused behind nginx, without reads | Half of the deletions fail. | Writes are hashed too, and the client times out before nginx. |
| DeleteObjects from a clock that is 120 s slow | A key that was written within that time gets an error in each call. | An SDK does not retry the error of one key. |

## What held

| Run | Result |
|---|---|
| Twelve writers on PostgreSQL, under 63 crashes and pauses, with one failover | 18,134 requests, and no violation of linearizability or visibility. The search for one key did not finish. |
| Four failovers to a replica that had been down for 35 s, also after a restart of the primary or cancelled commits | The same, for 7,048 requests, with one unfinished search. Five interrupted writes left private content, as documented. A fifth run was void: PostgreSQL did not start within 60 s. |
| The replica pauses for 105 s, and one of three instances restarts | Only that restart failed reads. Writes resumed with the replica. |
| Completions with corrupt or truncated spool files, corrupt transfers, deleted or blocked parts, or an abort | The right bytes, or an error and no object |
| DeleteObjects of 125 s, directly and behind nginx or HAProxy | 200 at the first attempt |
| About 1,000 keys with special characters, through boto3, and such file names through rclone, aws-cli and `site get` | No difference |
| Chromium routes 155 reads among three gateways, of which one or two are paused or two are dead | No failure. The slowest took 3 s beside one paused gateway, and 25 s beside two. `putSite` of 100 files took 52 s instead of 2 s beside one. |

Not tested: TLS or HTTP/2 at the proxies, a full spool disk, and SDKs other than botocore and rclone's.
