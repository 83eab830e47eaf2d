# Upload batching (model-tested)

A model that did not write [the change](../design/upload-batching.md) tested it at 3eb56232, and found no bug.

| Test | Result |
|---|---|
| 30 power losses of all 4 nodes, 7 of them in `lean`, under 24 clients that upload 17 bytes to 4 MiB + 1, delete and cancel. Data and identities were on two ext4 devices behind nbdkit's write-back cache, which was killed. | Each checked blob had its acknowledged state, after 1,605 uploads and 456 deletions. No store became old. A build without the segment's fsync lost 68 blobs at the first loss. |
| SQLite on such a device, under 32 S3 clients that put, delete, use `If-None-Match` and cancel: 4 power losses, two runs on a full disk, and a foreign write lock for 24 s | All 192 keys had a permitted value after each. Writes resumed by themselves. |
| The catalog's tests on PostgreSQL 15 | Pass |
| 81d8f49 mixed with this version under load: a reshuffle, a downgrade after SIGKILL of all nodes, and the upgrade to format 3 | No loss |
| Bug 150: a snapshot that lacks four uploads, opened by either version; a copy of the counters that is torn after 14 bytes | The store is old, and recovers. |
| 20,000 signatures with keys and points of small, mixed and prime order, non-canonical encodings and flipped bits | A batch agrees with `Record.Verify`, and acknowledgements with `crypto/ed25519`. |
| Programs with the race detector: 1,551 uploads, with reshuffles and paused nodes | No race and no loss |
| Each bulk command with one ID 2 and 40 times; malformed and missing IDs; no quorum | As documented. `delete --owner` reports a repeated ID as deleted or as missing, depending on the timing. |
| Multipart uploads with identical parts, and last parts of 0 and 1 bytes | Right content |

## Gaps in the tests

Of nine mutations, five passed the short tests of their package. Each now fails a test.

| Mutation | Test |
|---|---|
| A read that precedes a change fills the index cache; the same for a partition's drop | `TestReadThatPrecedesAChangeDoesNotFillTheCache` |
| A group ignores the failure of its commit | `TestFailedCommitFailsEveryChange` |
| A group runs a cancelled change | `TestCancellationSkipsOnlyAChangeThatHasNotStarted` |
| A batch mixes committees | `TestVerifierUsesTheCommitteeOfEachCaller` |

`TestWritesThatWaitForALockDelayNoRead` had come to accept a connection in use, which may not have SQLite's lock yet. It now waits until a write
is inside its transaction. The changes to `identityFS` and the two spool tests are as strict as before.

## Not tested

Imports against the index cache, whose only writers were read instead; corrupt parts during a completion; power losses under PostgreSQL; and a
malformed call from a real gateway.
