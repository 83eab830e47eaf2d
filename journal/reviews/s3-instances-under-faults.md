# Test of several S3 instances under faults (model-tested)

It covers the fixes of bugs 7520 to 7524, 7527, 7528 and 7550 to 7554.

| Run | Result |
|---|---|
| Four instances on PostgreSQL, with five writers. Two to four instances stop, crash or pause together, PostgreSQL crashes, or the gateway pauses during a start. | 35 faults and 3,055 writes. No instance exited or stayed at 503, and each key ended as acknowledged, by key and by ID. |
| The same behind PgBouncer in transaction mode | 23 faults and 2,598 writes, with the same result. In an earlier run, an instance exited at its start while the pooler still refused logins; the script now waits for the pooler. |
| An instance pauses between an upload and its publication | [Bug 7750](../bugs/bug-7750-s3-publication-after-creation-gets-409.md), fixed. |
| Three instances restart one after another with two of four nodes down | The first served within 35 s, and the others within 75 to 89 s, which includes the wait of bug 7527. If the outage interrupts a checkpoint, none serves: [bug 7751](../bugs/bug-7751-s3-outage-during-checkpoint-blocks-start.md), open. |
| The new tests of those fixes, five times each, on a loaded machine | None failed, apart from the expected failures. |

`TestPruneReplacesASuccessorThatAnEarlierRestoreHasLost` is as strict as the test that it replaced. That one required the public successor to stay, as the content's only reference.
The new one requires the content to survive a `prune` that cannot write, and each row to end with exactly one private reference, which it names.

Not tested: the failover of a replica under this load, instances of d74b435e among the faults, and wrong clocks on SQLite.
