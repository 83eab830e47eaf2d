# Bug 3038: Concurrent DeleteObjects requests timed out waiting for the catalog

- **Found by:** The model tester `buffer`, with `buffer-s3-parallel-deletions-time-out`. The fix of bug 3028 caused it.
- **Symptom:** 26 of 128 concurrent requests of 200 keys got 503, with 12 ms to PostgreSQL.
- **Cause:** Each request had four goroutines, so 512 waited for pools of ten connections. `database/sql` serves a random waiter, and one timeout of a query fails its request.
- **Fix:** All requests of an instance share six additional goroutines. A request that gets none deletes its keys in sequence, as in 253fbd9.
- **Test:** `TestConcurrentDeletionsShareTheirChunkWorkers`.
- **Cost:** A third concurrent large request is as slow as before bug 3028, but keeps its client from timing out.
