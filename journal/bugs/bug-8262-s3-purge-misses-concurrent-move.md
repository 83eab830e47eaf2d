# Bug 8262: A purge on PostgreSQL missed the retained reference of a concurrent move

- **Found by:** A developer, after `TestS3SurvivesACrashAtEveryWrite` had left two retained references on a busy machine. That this race caused them is inferred from the code.
- **Symptom:** `purge` or `orphans purge` succeeds, but content whose move has just begun stays, for the retention or as an orphan.
- **Cause:** `BeginMove` copies a garbage row, and the purge's update does not see the uncommitted copy.
- **Fix:** Each batch of a purge excludes `BeginMove` with an advisory lock.
- **Test:** `TestPurgeIncludesTheRetainedReferenceOfAConcurrentMove`.
- **Cost:** One more statement in each move on PostgreSQL. Deletions wait for a batch of a purge.
