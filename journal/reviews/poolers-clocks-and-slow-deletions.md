# S3 behind a pooler and with wrong clocks, and slow deletions behind nginx (model-tested)

A test of 8ba071f7 on the programs, with Debian's PgBouncer 1.18 and 1.24 in transaction mode. The scripts are named `final-clients-*`. Each find passes without its trigger.

## Found

| Trigger | Effect | Cause |
|---|---|---|
| A pooler keeps connections to a running former primary, and opens new ones to the promoted replica. | Over half of the reads missed acknowledged writes, in 2 of 2 runs, once for all 40 s. | The timeline is read once for each connection to the pooler. |
| An SQLite instance uses the shipped nginx file on its own host, whose clock steps 8 days ahead. | Retained content was erased, and a multipart upload ended, in 2 of 2 runs. | nginx replaces the gateway's `Date`, which is the second clock. |
| Each fsync takes 2.4 or 4 s, so deletions take over 15 s behind that file. | 3% of the reads of other, cached blobs got 502, in 2 of 2 runs. | A deletion's timeout marks the gateway as failed for reads too. |
| An upgrade from d74b435e runs behind a pooler, under load. | A new instance exited or did not start within 60 s, in 3 of 3 runs. | The migration holds a session lock. |
| A withdrawal gets 503, and the instance's clock then steps back 10 minutes. | The object was still public by ID 90 s after the outage, on either database. | The outbox waits for the earlier of two clocks. |
| The catalog's clock steps back between two writes of a key. | Both have one `Last-Modified`, so `If-Modified-Since` gets 304 for the old content. | The date is raised only to that of the replaced object. |

PgBouncer 1.18 does not work in transaction mode, since it lacks prepared statements. The commands fail, or with `default_query_exec_mode=simple_protocol` most requests get 503.

## Held

| Run | Result |
|---|---|
| One instance's clock steps by 8 s to 8 days, either way, with writes in flight: on SQLite, on PostgreSQL and behind the pooler, and twice with crashes | After 12,093 writes, every key was right by key and by ID. Deleted content was retained, and a purge left only the objects' references. |
| The same behind the pooler, with three failovers from a killed primary | The same in two runs. In an earlier one a private reference remained, probably an orphan: the script did not yet wait 30 s before its purge. |
| The synchronous replica is down for 100 s behind the pooler. | All 3,045 writes got 503, and all 720 reads were right. |
| aws-cli and rclone synchronise unusual names over HTTPS, beside crashes and pauses. | Every file read back equal. |
| Uploads are truncated in each framing, and XML bodies have wrong digests. | Nothing was stored or deleted. A chunked DeleteObjects without its last chunk runs if its digests match. A truncated body of a few KB gets 500 instead of 400. |
| A private site is stored, signed, published and taken down behind each proxy file. | Every read was right, and refused uploads of 20 MiB failed none. |

## Not tried

- The browser client, and the Go client's limit on reads. Their changes were only read.
- Steps of PostgreSQL's clock with writes in flight.
- An edge on the instance's host, whose `Date` may defeat the second clock as nginx's does.
- A slow certificate request behind nginx, which has the same timeout as a deletion.
