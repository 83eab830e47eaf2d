# S3's write paths and HTTP layer (model-tested)

A tester who did not write [the grants](../design/s3-grants.md) or [the HTTP layer](../design/s3-web.md) ran them as real processes. It found bugs 5300 and 5301, and two
[limits](../../docs/limits.md#s3): a former primary that still runs, and a virtual-hosted request for a missing bucket. Bug 3030 has the order that was tried and rejected.

## Histories

Eighteen clients (boto3, aws-cli and rclone, without retries) shared five keys at a time and one access key. Three had clocks that were off by -30, -4 and 200 s. They sent uploads, completions, copies,
deletions and ACL changes, some conditional, and read by key and by ID through two gateways without caches. Instances and gateways were killed and paused. PostgreSQL's primary was killed and its
synchronous replica promoted, also with entries in the outbox, and after commits that the replica had missed.

Each key's history had to be linearizable, with each read by ID explained by a state after all writes that were acknowledged before it. At the end, exactly the public rows had to be public by ID.

| Catalog | Instances | Faults | Failovers, and those with outbox entries | Keys | Violations | Too long to decide |
|---|---|---|---|---|---|---|
| SQLite | 1 | 12 | | 97 | 0 | 0 |
| PostgreSQL, `--retention 0` | 3 | 12 | 7, 7 | 128 | 0 | 1 |
| PostgreSQL, `--retention 1h` | 3 | 35 | 17, 13 | 482 | 0 | 2 |
| SQLite, after the fixes | 1 | 13 | | 127 | 0 | 0 |
| PostgreSQL, after the fixes | 3 | 16 | 8, 7 | 204 | 0 | 0 |

A build that acknowledged before executing the outbox had 11 violations in 27 keys.

## What else held

| Trial | Result |
|---|---|
| 300 races of DeleteBucket with an upload, completion or deletion on another instance | No acknowledged object was lost, and no deleted bucket left a public blob. |
| 200 races of two completions with an abort or a new part | Both completions always agreed with the key. |
| 400 concurrent increments with `If-Match` | The counter equalled the 75 successes. |
| A sequential writer with a slow clock and a shared access key | It succeeds at 3 s, and gets 503 at 8 s and 60 s, as documented. |
| Stalled downloads of 100 KB to 40 MiB, then a deletion, withdrawal, block or private replacement | All 20 were reset, with only the client's receive buffer delivered. |
| Private objects with five sets of cache headers, behind default Varnish and two caching nginx | None of 150 later requests without a right got an object or its key. |
| Virtual-hosted POST forms | They reach the host's bucket, and a policy for another bucket gets 403. |
| ceph/s3-tests on either database | 182 of 205 |

## Changed fault tests

The publication, collector, deleted-key, order, abandoned-write, crash and history tests were compared with 81d8f49. One promise had been lost: with the confirmation of
the client removed from `PutObjectAcl`, the abandoned-write tests still passed. The subtest "publication without a later write" now fails then. The crash and history tests need `prune` for
the private references of interrupted writes, as documented; the crash test checks the grants before it. An overtaken conditional write may get 503 instead of 409, since its retry checks the condition again.
