# Review of the rules for losses and restores

A tester attacked [these rules](../design/loss-history.md) at 0ec53aa6, on real processes with 4 to 7 nodes.

| Trial | Result |
|---|---|
| A second loss before an import | [Bug 7470](../bugs/bug-7470-second-loss-hides-an-earlier-expiry.md), fixed |
| A loss under d74b435e, and then the upgrade | [Bug 7471](../bugs/bug-7471-unrecorded-loss-counts-as-none.md), fixed |
| A backup of format 2, or a leader of d74b435e after a restore | [Bug 7472](../bugs/bug-7472-unrecorded-skip.md), fixed |
| One `declare-lost` for each node | [Bug 7473](../bugs/bug-7473-declarations-shorten-the-retention.md), fixed |
| An import of a forgotten era, and then a loss | Another trigger of [bug 7112](../bugs/bug-7112-record-ahead-of-its-era.md), open |
| The leader is killed 0.05 to 0.7 s into `declare-lost` | Held in 4 of 4 rounds |
| A gateway has a block and a revocation that the backup lacks | Both stay if it runs during the restore. Otherwise they are lost until they are repeated, as the manual says. |
| GimbalBlobsLost with a blob, a site and S3, and an import of 3 or 4 disks | Held |
| The same without the disks | All three are served in the end. S3 answers 503 from its restart in step 6 until step 7 deletes its lost checkpoint. That is [bug 7650](../bugs/bug-7650-s3-lost-checkpoint-blob.md), fixed. |
| The 27 mutations of the floor | Each is detected. |

The edited tests are as strict. `TestForgottenNodesGiveTheirDataBack` lost an assertion that required bug 7104, and has it for a blob deleted with `all=true`.
`TestFloorReplayedReferenceIsNotRestorable` still detects `floor-last-marker`. The rule of `floor-loss-inherited` no longer exists.

The limits on a certified damaged blob, a blob lost just after its upload and a forgotten node were only read, and no refutation was found. The models were not extended.

Not tried: `finish-restore` after step 7 has deleted the catalog's records, and an import of a snapshot whose index lacks a later, lost reference.
