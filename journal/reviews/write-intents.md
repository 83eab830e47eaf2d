# Review of write intents (model-tested)

No run lost an acknowledged reference, or served a blob after its 404. The review found bugs [5660](../bugs/bug-5660-cancelled-addition-ends-fallback.md), [5661](../bugs/bug-5661-intents-resolved-serially.md)
and [5662](../bugs/bug-5662-loss-reported-after-one-attempt.md), and the fourth part of [447](../bugs/bug-447-eviction-overfills-standby.md).

| Tried | Result |
|---|---|
| 7 nodes and 300 blobs. A gateway gets a signal during 64 concurrent extensions and additions, whose preconditions then end. Three runs: SIGKILL under the race detector, SIGKILL beside a paused node, and SIGSTOP until after the 404s. | All 325 acknowledged writes stayed readable. 55 blobs went from 503 to a lasting 404, at most 59 s after the first read. No data race. |
| S3 copies, publications and withdrawals, while two gateways and `gimbal-s3` are paused and anonymous clients poll the IDs | All 336 objects were intact and had the right visibility. Two writes were cancelled, and S3 repeated them without an error. |
| `gimbal-lab check --seed 5661 --duration 4m`, before the fixes | 35,147 requests, 325 writes with an unknown outcome, no violation |
| `gimbal-lab check --upgrade-from` 81d8f49, seed 5662, after the fixes | 20,414 requests, no violation |
| Simulation seeds 566000 to 566299, after the fixes | All pass. |
| [The model](../design/write-intents.md#the-search) with collected pairs and abandoned records | It passes. Private ranks and the shortened delay remain only reasoned. |
| A failed write that spreads after its pairs were collected and three of four slots moved | 404, and no reported loss |
| Wrong clocks, in the simulation only | No tombstone, if either the gateway's clock or the nodes' median is right |

## The changed tests

| Test | Verdict |
|---|---|
| `TestCommitOnASilentNodePrevents404…`, `TestLeaseOfAFailedExtension…` | As strict |
| `TestFailedWriteDelays404OnlyUntilItIsResolved` | Weaker in one case, by design: once a resolution has begun beside a silent node, its return does not shorten the 60 s. |
| `TestReadsOfABlobInDoubtQueryOnlyTheSilentOwner` | Its bound on messages had no successor. `TestReadsDuringTheSettlementDelayRepeatNoResolution` is one. |
| `TestCommitThatArrivesAfterTheExpiry…`, `TestUnsyncedOwnerRefuses…`, `TestAdditionDelayed…` | Strict for format 3, except for one 503 while the lock lasts. All passed with `checkPrecondition` disabled, which earlier formats still need. `TestLateCommitRevivesNothingBeforeFormat3` does not. |
| `TestResolutionWithTheClockOfTheGatewayAhead…` | It passed without the rule that it names, since no intent blocked its reads. It now fails without it, and the opposite rule has a test too. |
| The checker's exemptions | None excuses the end of a live certificate, or a 503 for a saved blob. The 503 under an intent had no time limit, and now has 80 s after the faults end. |
