# Leads that nobody has reproduced or refuted

Model testers named these after reading the code, or saw them once.

| Area | Lead |
|---|---|
| S3 | An unfenced old primary may serve stale reads. A replica that lags over 5 s, or PgBouncer, may defeat the fix of bug 175. |
| S3 | A blocked empty object answered 200. DeleteObjects sends no keep-alive. |
| Control | A gateway on an empty directory stores the committee of outdated owners, and may forward it. |
| Control | A rollback to 253fbd9 forgets the admins' keys. A revoked node that was no member answered `/readyz` with 200. |
| Node | One that restarts during a rebuild may count as healthy until its scan finds a gap. |
| Node | The scrub's cursor may use up a full disk's reserve. An active node with only early copies may refuse its own disk (bug 3014). |
| Read | Bug 211 with a lying node. The fix of bug 517 has had no conclusive independent test. |
| Read | Eight isolated 503s with at most `f` failed shards, on an overloaded host. Three followed the retirement of a writer key. |
| Read | The verification of a repeated `put` has foreground priority, and may slow cold reads. |
| Edge | nginx also closes an HTTP/2 connection after `keepalive_time` (1 hour), which may fail the queued requests of Chromium (bug 3029). |
