# Test of S3's retries, clocks and retained content (model-tested)

It covers the fixes of bugs 7013 and 7050 to 7064.

## Found

| Bug | Result |
|---|---|
| [7550](../bugs/bug-7550-s3-delayed-publication-publishes-replacement.md): a delayed publication published a replacement | New with those fixes; fixed |
| [7551](../bugs/bug-7551-s3-late-write-with-close-date.md): a late write with a close date undid a later one | Refutes a part of a limit's proof; fixed |
| [7552](../bugs/bug-7552-s3-queue-makes-rclone-delete.md): the write queue made rclone delete a key | New with those fixes; fixed |
| [7553](../bugs/bug-7553-s3-pooler-outlives-recovery.md): a pooler hid a recovery | Fixed |
| [7554](../bugs/bug-7554-s3-sqlite-clock-erases-data.md): a wrong clock erased data on SQLite | Fixed |
| [7555](../bugs/bug-7555-signed-url-outlives-s3-deletion.md), [7556](../bugs/bug-7556-signed-url-reads-s3-orphan.md), [7557](../bugs/bug-7557-s3-former-primary-serves-until-check.md) | Open |

## What held

- Before these five fixes, `record-promises` found no violation in 25,235 requests. `clients-s3-writers-record` found none in 8,832, on SQLite, on PostgreSQL and with failovers; one of its 246 keys stayed undecided.
- Two instances and a cluster of d74b435e were replaced one at a time under load, an instance first, on each database. None of 1,129 rounds of upload, publication, read and deletion failed, without retries.
  After the first new instance has started, no program of d74b435e can open the catalog, and what the old instance deletes is not moved. The changelog now says both.
- aws-cli's `sync`, `mv` and multipart copy, rclone's `sync`, `touch`, `move` and `purge`, and an aws-cli whose clock was 60 s slow worked on each database.

## Cost

One client sent 300 requests of each kind for private objects of 1 KiB, with an invocation ID, in turn to an instance of d74b435e and to a new one, on one cluster of four nodes.
The table has the range of three rounds in ms. The machine's 32 cores had a load average of 131 to 171, so only the differences mean much. CPU is the instance's, for one request and its background work.

| | p50, d74b435e | p50, new | p99, d74b435e | p99, new | CPU, d74b435e | CPU, new |
|---|---|---|---|---|---|---|
| SQLite, PUT | 17.9–20.7 | 16.9–20.9 | 39–46 | 39–44 | 5.1–5.5 | 5.0–5.3 |
| SQLite, GET | 2.7–3.4 | 2.6–3.4 | 5–9 | 5–12 | 1.9 | 1.7–1.9 |
| SQLite, DELETE | 3.0–5.8 | 3.7–6.7 | 9–22 | 14–45 | 3.1–3.7 | 6.1–6.6 |
| PostgreSQL, PUT | 19.3–22.4 | 19.0–22.4 | 37–40 | 35–41 | 5.5 | 5.4–5.6 |
| PostgreSQL, GET | 3.1–3.4 | 3.0–3.3 | 8–9 | 7–9 | 1.8–2.0 | 1.7–2.0 |
| PostgreSQL, DELETE | 5.5–5.9 | 6.1–6.6 | 19–24 | 23–32 | 3.1–3.6 | 6.6–7.0 |

PUT and GET are unchanged. A DELETE takes 0.7 to 0.9 ms longer in each round, and twice the CPU time with its move. The moves ended 1.2 to 2.1 s after the last deletion.

## Edited tests

One edit was weaker: a publication with an old date expected 503 instead of 409, which hid bug 7550. The others are as strict. `TestS3ConcurrentOverwritesSucceedAndLeaveOneReference` gained retries, as the changed
promise needs, so only a unit test covers the write queue. The host tests dropped only what the new rule refuses.

## Leads

- By reading, the retry of a conditional write that has committed gets 412, since the precondition is checked before the invocation.
- By reading, a request enters the write queue before its authentication, so an anonymous one may delay a key's writes briefly.
- The moves were not timed after a mass deletion.
