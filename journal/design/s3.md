# The S3 front end

No S3 tool worked with Gimbal, names and content types were lost, a 2 GB upload cut at 90% started again, and a browser could not
upload without the cluster's token. [docs/s3.md](../../docs/s3.md) describes the result.

## The library

Figures in this table are from earlier trials, with a prototype that stored files.

| Library | Added to a 38.8 MB `gimbal` | Finding |
|---|---|---|
| versitygw 1.12.0 | 18.5 MB, 62 modules | Met every requirement and streams. The prototype passed 152 of the tests below. Chosen, in a separate program. |
| rclone/gofakes3 0.0.12 | 0.6 MB | Upload state is per process, so a second instance answered `NoSuchUpload`. No access rules. |
| johannesboyne/gofakes3 1.4.0 | 0.6 MB | Accepted a wrong secret. |

What the backend has to add to versitygw:

- It does not verify a checksum in a header, ignores `If-Range`, sets no timeouts, and copies bodies 4 KiB at a time.
- It refuses `public-read` on a new bucket unless the request also sets object ownership, and knows no object ACLs. So its ACLs are
  off, the backend checks every right itself, and a policy that only versitygw sees lets other callers' reads through to it.
- It ignores headers that ask for encryption or grants, and takes a copy whose source is in the query for an empty upload.
- A form's signature does not cover headers, so a POST's ACL and metadata must come from its fields alone.

## Crash safety

[Retention references and grants](s3-grants.md) have replaced the design of this section.

The catalog and the cluster share no transaction. Each object version has a reference with a random name, so nothing is counted, and
its deletion is queued in the transaction that removes its row. The hard part is the write.

| Order | Fault |
|---|---|
| Store, then commit the row | A crash in between leaves a reference forever. |
| Queue a deletion, store, commit | A gateway finishes an upload whose client has died, and a paused process sends one late. Arriving after the deletion, it stores the reference again, forever. |
| Store with a TTL, commit, remove the TTL | If nothing runs for one TTL after a crash, a visible object disappears, having replaced an acknowledged one. |
| **Store with a TTL, queue a deletion, remove the TTL, commit** | None found: a late upload expires, and a deleted reference cannot be extended. |

Only the last was built. It costs one more commit: on 8 cores, 400 private uploads of 200 KB took 2.46 s with `gimbal put`, and extending them
0.89 s. A conditional upload in the gateway would save that, but changes the generation protocol for a path that is not the main one.

`TestS3SurvivesACrashAtEveryWrite` kills the process at each of 17 writes, with the write lost, applied or delivered after the cleanup, on
both databases: 102 cases. It fails when the TTL is removed from the first step. `TestS3WriteThatOutlastsItsReservationFails` fails when the
commit stops checking the collector's claim.

That test failed once on a heavily loaded machine. Ten runs passed, eight of them at the lowest priority on busy cores.
With random processes paused for up to 7 s, one of five runs failed because the check of a key timed out after 5 s: the test took that 503 for the
object's state. It now repeats a request after a 503, and after nothing else; eight more runs with pauses passed, and a model that
did not write the change found it as strict on content. In another of the five, four
restarted servers ended without a message as the shell that had started the run exited. A failed test now
prints each process's exit status. The likely cause is SIGHUP, which the kernel sends to a process group that is orphaned while a member is paused. The other servers
handle it, and `gimbal-s3` did not: `TestS3SurvivesSIGHUP` showed the same silent exit. It now ignores the signal.

Three faults were found by reading the first version:

- One queue served all owners, so the backlog of an owner without a working key delayed everybody's deletions. Batches are now per key.
- A paused instance kept its PostgreSQL locks. They now end after 10 s.
- An upload with the ACL `private` into a public bucket became public. It now stays private, although rclone 1.60 sends that ACL by default.

## Multipart uploads

A list of parts would make completion instant, but the object would have no single ID. So completion rewrites the parts as one blob, and
sends spaces to outlast the clients' 60 s timeout. In the earlier trial, a silent 70 s completion made aws-cli send three overlapping calls.

Parts have a TTL and are also deleted at completion. Expiry alone would leave no tombstone, but a private reference leaves a row anyway, and
a migration would store everything twice for a week.

aws-cli copies anything above 8 MB in parts. A copied part is therefore a range of the source's blob, and parts that cover one blob become a
reference. With aws-cli on a busy 32-core machine, one run each, uploading 2,000 MiB took 28 s and copying it 3.8 s; `gimbal-s3` peaked at 123 MiB.

## Conformance

[ceph/s3-tests](https://github.com/ceph/s3-tests) at `5b39871`, with boto3 1.43.107 and `BOTO_DISABLE_CRT=true`. From
`s3tests/functional/test_s3.py`, drop the names that match the first pattern and keep those that match the second, which leaves 205:

```
acl|anon|tenant|version|current|sse_|encr|_enc$|policy|lock|lifecycle|logging|tag|post_|owne|cors|restore|torrent
x_amz_expires|presigned|authenticated_expired|if_?(none?_?)?match|if(un)?modified|conditional|copy|multipart|ranged_|bucket_list|key_count|^test_(object_|multi_object|atomic_|get_.*attributes)
```

In a copy of `s3tests.conf.SAMPLE`, set the host, the port, `api_name = us-east-1`, and the keys of three owners. 182 pass on either database, and 179 when
boto3 signs with awscrt, which raises errors of its own. Single-drive MinIO passed 155 in the earlier trial.

| Failures | Cause |
|---|---|
| 10 | Another error status or code than Ceph's: an invalid expiry, part number, copy range or checksum text |
| 3 | A listing encodes a space as `+`, and encodes its prefix |
| 2 | Ceph's own `allow-unordered` |
| 3 | The upload that ends last must win: bug 3030 |
| 5 | One each: a body without a length, metadata outside ASCII, a key with unprintable characters, a part listed twice, and `If-None-Match` with a tag on a completion |

## Speed

The table has three runs of `scripts/benchmark-s3.sh` at `54ccb23`, which precedes [the present write path](../../docs/internals/s3.md), with servers and client on one 8-core AMD EPYC virtual machine and all data in
memory. Gimbal is a default `gimbal up`. MinIO is RELEASE.2025-01-20, as 16 processes with 8 parity
drives, and as one drive without redundancy. The client sends 32 signed requests at a time over 2,000 small objects, and 4 over 4 large ones.
The host slowed down during the second run.

| Requests per second | GET 200 KB | GET 100 MB | PUT 200 KB | PUT 100 MB |
|---|---|---|---|---|
| Gimbal, SQLite | 9,878, 10,760, 7,042 | 62, 62, 43 | 236, 246, 176 | 1.1, 1.2, 1.0 |
| Gimbal, PostgreSQL | 10,325, 6,414, 7,352 | 58, 43, 43 | 236, 167, 187 | 1.1, 0.9, 1.0 |
| Gimbal without the gateway's cache | 3,631, 2,091, 2,368 | 25, 17, 18 | 244, 168, 177 | 1.3, 0.9, 1.0 |
| MinIO, 16 processes | 1,000, 769, 450 | 36, 33, 23 | 563, 503, 349 | 4.7, 4.0, 3.4 |
| MinIO, one drive | 11,332, 10,147, 7,657 | 51, 50, 42 | 4,325, 3,791, 3,182 | 18, 17, 16 |

The target was twice MinIO's rate of GETs.

| Gimbal's rate over MinIO's | 200 KB | 100 MB |
|---|---|---|
| 16 processes | 9.9, 14.0, 15.6 | **1.74, 1.86, 1.83** |
| 16 processes, Gimbal without its cache | 3.6, 2.7, 5.3 | **0.70, 0.51, 0.76** |
| One drive | **0.87, 1.06, 0.92** | **1.22, 1.23, 1.02** |

So it is met only for small objects, against the MinIO that also survives lost nodes. PUT reaches about half of that MinIO's rate for small objects and
under a third for large ones. Most of that is the cluster's own write: S3 stored 139 to 149 small objects a second when `gimbal put` stored 163.

Each change was timed alternately on the same machine, three times:

| Change | GETs per second | Kept |
|---|---|---|
| 200 KB, first version | 7,048, 8,309, 7,664 | |
| No timeout on SQLite's reads, whose context cost three goroutines | 8,613, 9,199, 8,350 | Yes |
| And one query for the bucket and the object | 9,757, 8,274, 8,836 | Yes. Within the noise here; it saves PostgreSQL a round trip, which was not timed by itself. |
| And `GOGC=400` | 9,008, 9,976, 9,334 | No: within the noise |
| 100 MB, buffer of 64 KiB | 38, 38, 38 | No |
| 256 KiB | 49, 47, 47 | For small objects, and beyond 64 downloads |
| 1 MiB | 56, 55, 54; in the next series 51, 56, 58 | No |
| Two goroutines, 256 KiB | 50, 56, 53 | No |
| Two goroutines, 512 KiB | 58, 59, 58 | No |
| Two goroutines, 1 MiB | 60, 62, 60 | Yes |

One early run of MinIO gave 29 large GETs a second, so the last change seemed to reach the target. Alternating runs showed that it does not.

`gimbal-s3` takes about half of the machine in both tests. For 200 KB its profile is flat: 29% socket reads and writes, 11% the query, 11% allocation and 9% the
signature. Two designs were not built. A cache of content would save the second hop, but would duplicate the gateway's, with its takedown rules. `splice` would save both
copies of a large body, but only without TLS, and needs an HTTP client of its own. Reads by ID have neither cost.

## Listing a million keys

These runs of `scripts/benchmark-s3.sh` precede `54ccb23` by a few commits, on the same machine as its transfers. Gimbal's million rows were inserted directly, and the times include the client's XML parsing.

| A million keys | One page | 1,000 common prefixes | All pages |
|---|---|---|---|
| Gimbal, SQLite | 21, 18, 13 ms | 45, 37, 32 ms | 19, 18, 18 s |
| Gimbal, PostgreSQL | 25, 19, 20 ms | 251, 240, 252 ms | 19, 19, 20 s |
| MinIO, one drive | 41, 34, 37 ms | 451, 376, 478 ms | 24, 26, 26 s |
