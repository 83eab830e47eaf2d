# Test of the erasure in lost+found, the confirmed 409 and the upgrade

A model tested db0f3c0f on real processes, on a machine with a load average of 90 to 170.

| Trial | Result |
|---|---|
| Links in `segments/` or `lost+found/` | Backups and saved blobs were erased: [bug 8140](../bugs/bug-8140-erasure-follows-links.md), fixed |
| Copies of segments in `lost+found/`, with 3 of 20 blobs deleted | All pairs were erased within 364 s, and no saved blob was lost. |
| 12,810 writes without a visibility, beside renames and deletions of private references, with 55 pauses and kills | Every status was right, and none was 503. |
| Every mutation compiles | One did not: [bug 8141](../bugs/bug-8141-mutation-does-not-compile.md), fixed |
| Upgrade from d74b435e under load: 91,665 requests | No loss, leak or wrong answer, but the checker failed. See below. |
| The same at 9de72c85, without compilers on its cores: 60,608 requests | No violation. One write got 503 during a node's restart. |

In the first upgrade, 352 reads of saved blobs got 503, nearly all in two periods in which compilers shared its cores. The checker counted 202 prompt refusals.
Each was a HEAD or an S3 read, whose reply cannot have the code `overloaded`. It also counted one refused extension of a blocked blob, by a gateway of d74b435e.

In both upgrades, the rotation with 4 of 10 nodes upgraded exceeded the script's timeout of 40 s, and the cluster was healthy about 20 s later. The cause is unknown.

## Edited tests

- `TestPowerLossDuringBatchedWritesLosesNothingAcknowledged` is as strict. Only a power loss that left nothing to check now comes later.
- `TestOnlyExpiredRecordsOfGenerationZeroAreCollected` keeps its assertions without eras. With eras it requires the new retention, and another test requires the later removal.
- The former expected failure of bug 7943 keeps its steps and its assertion. It supplies the collector's confirmation, which a simulation covers.
- The liar's claim of `IsUnreferenced` is the stronger lie against saved blobs. Its empty vote no longer has neither flag, which counts as a holder in `isContentReferenced`. Whether another test covers that case was not checked.

Only read, without a find: the fixes of bugs 7113, 7940, 7960 to 7962, 7980 to 7982 and 8000 to 8002.
