# Bug 8460: a queue at a healthy PostgreSQL loses most S3 reads

- **Found by** the model that tested bug 521's fix, with `check-s3load-distant-catalog`.
- **Symptom.** Parallel clients read one object for 8 s, with a proxy that delays the catalog. Each cell is one run, and counts 200 and then 503.

  | Round trip, clients | Before bug 521's fix | With it | Now |
  |---|---|---|---|
  | 30 ms, 64 | 2,232, 0 | 2,353, 20 | 2,222, 0 |
  | 30 ms, 400 | 2,570, 36 | 946, 3,147 | 2,521, 1,206 |
  | 80 ms, 64 | 908, 0 | 464, 374 | 913, 2 |
  | 80 ms, 200 | 1,047, 31 | 209, 1,720 | 937, 915 |
  | 150 ms, 32 | 454, 0 | 336, 122 | 453, 2 |
  | 320 ms, 4 | 78, 0 | 46, 12 | 56, 12 |

- **Cause.** The 0.9 s of a lookup included its wait for a connection, which `database/sql` grants in random order. Beyond ten late lookups, the next were cancelled.
  That closes the connection of one that has just started, and a new connection takes several round trips.
- **Fix.** Lookups wait in order for one of ten slots, for at most 0.9 s. One that has a slot is never cancelled, and has until 0.9 s after its arrival or the last answer before its start.
- **Cost.** If the server falls silent behind a long queue, up to ten reads wait for up to 1.8 s. As since bug 521's fix, a read is refused if its queue exceeds 0.9 s, or if it needs a new connection that takes as long.
- **Tests.** `TestLongQueueOfLookupsKeepsThePoolBusy`. `TestSlowQueriesAreRefusedAndAFewContinue` now counts the running queries itself, with the same limits.
