# The core under faults, and under the race detector

A model tested the programs at 8ba071f7 on eight cores. The new scripts are `final-core-*`.

## Found

| Find | Evidence | Cause |
|---|---|---|
| An expired blob gets 503 instead of 404 for 60 s, although every write has succeeded. | A node is cut off from one gateway, or paused, for 2 s. Meanwhile a reference is extended without expiry, deleted, stored again, and extended by 25 s. That gave 503 for 8 of 8 blobs (cut off) and 5 of 8 (paused). None got it without the fault, or without the last extension. | A settlement of a higher rank replaces one with a later expiry, but does not end the [intents](../design/write-intents.md) that this had ended. The delayed node keeps the old intent, and spreads it. |
| `GET /v1/references/{id}` lists an expired reference as live. | For 0.34 s if two of four nodes answered the gateway's clock sample 300 ms late. For all 5 s of the test if the gateway's clock was an hour behind. Reads got 404. | The listing uses the earlier of the wall clock and the sample, which dates the median vote at the arrival of the last. This explains the [earlier 5 to 19 ms](last-fixes.md). |

## The refusals of `history-promises`

Its two failing seeds gave no refusal again, and their records were not kept. Six runs with episodes of 3 to 12 s had 465,000 requests, and two causes of 503 instead of 404:

- 31 refusals of one blob were the first find.
- 10 came in the first second of an epoch, with exactly `f` nodes down and new owners, which the [promises](../../docs/promises.md) exempt.

The checker is stricter than the documents in four cases that occurred: `superseded` in a rotation, `at-risk` during an upload, two concurrent deletions of the last references, and a write that makes progress before it times out.
One rebuild of an empty disk outlasted the checker's 90 s, with 64 shards on four busy cores. It was not repeated on idle ones.

## Held

| Run | Result |
|---|---|
| `record-promises --strict-timing`, 300 s, 58 faults | No violation in 59,296 requests |
| The same at twice the rate, on saturated cores | No wrong answer in 149,290 requests. Nearly 2,000 were refused within `f` faults, and 50 answers took over 1 s. |
| Servers built with `-race`: four records of 130,000 requests in all, and seven scripts for overload, uploads and manifests | No data race and no wrong answer. Where the cores were saturated, reads were refused or timed out, and one handover outlasted 180 s. |
| Exactly `f` shards paused, killed or cut off at once, 32 times | None of 4,726 requests failed. The slowest read took 0.41 s. |
| 48 restarts of nodes, each as soon as `ok-to-stop` allowed it, 36 of them with a silent host | No request failed. |

## Not tested

A gateway under a real cgroup memory limit, and the first find with private references, whose settlements merge by the same rule.
