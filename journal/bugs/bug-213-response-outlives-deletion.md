# Bug 213: responses outlive a deletion

**Found by** the model testers `history` and `read`, with `history-download-after-delete`, `read-deleted-blob-slow-response`, `read-stream-outlives-expiry-and-deletion`.

**Symptom.** Downloads continued after a deletion or an expiry.

**Cause.** Only streams renewed their result, and only by age.

**Fix.** Every response checks its result before each stripe; one of up to 10 MiB after its first second.

**Test.** `TestDeletionEndsRunningResponsesOfEverySize`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** One liveness check per 25 s of a slow response. If the nodes cannot decide, a response of up to 10 MiB continues.
