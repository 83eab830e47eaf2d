# Two suspected faults of a node

A model examined both on the programs.

| Suspicion | Result |
|---|---|
| `retrySync` no longer rewrites the unsynced bytes after a failed fsync. | Refuted. It resets `writtenLength`, so the next attempt writes them all. Under `strace` with `EIO` injected, each of seven failed syncs of the index's log followed the same `pwrite`. `TestFailedIndexSyncRewritesUnsyncedBytes` covers that. Pairs do not use `retrySync`: after one failed sync of a segment, every later one fails, so no pair in it is acknowledged any more. |
| A hung disk shares bugs 163 and 164. | Only if it was full before: [bug 176](../bugs/bug-176-full-disk-hangs-unnoticed.md). Otherwise the health was `reads_unavailable` after 40 s, and in a test the owner confirmed nothing from 2 s after the hang. |
