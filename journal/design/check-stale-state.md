# Making the fault check reach stale records and stale policies

## Problem

The [fault check](check.md) passed at `d74b435e`, where testers then found leaks ([7150](../bugs/bug-7150-declined-fill-serves-private-blob.md),
[7151](../bugs/bug-7151-edge-serves-s3-object-to-token.md), [7200](../bugs/bug-7200-policy-never-becomes-too-old.md)). Its faults lasted 4 s, whereas a deletion may take 60 s and a block 10 s.
It had no signed token, site, S3 reference, block or revocation, and a gateway's link was never limited, so nothing was delegated.

## Design

| Phase | Faults | Requests |
|---|---|---|
| `stale_nodes`, `stale_nodes_without_controllers` | The owners of `f` shards are cut off from the other nodes, and miss the deletion of one of two references of 480 files. | After 60 s, every kind of caller reads them: with free links, with limited nodes (fills), and with limited gateways too (delegation). |
| `block_in_pause` | Two gateways and the edge are paused. | A blob is blocked, and a token and an issuer are revoked. Each kind of request goes to every process twice a second, until 4 s after the faults, which last 14 s. |
| `block_in_partition`, `block_in_partition_with_nodes` | A gateway and the edge, in the second also the owners of `f` shards, are cut off from the rest. | The same |

| Rule | Change |
|---|---|
| `served_private`, `false_404` | They follow a signed token's scope. |
| `served_after_block`, `accepted_after_revoke` | New: a request succeeds that began over 10 s after the command returned. A stall of the gateway is no excuse. |
| `served_after_404` | A running or failed deletion no longer excuses content 60 s after a 404, even beside a liar. |
| `false_404` | A deletion that never had a connection excuses nothing. |
| `forgotten_reference` | New: a reference that was certified within the retention is reported as absent. Each failed deletion is repeated at the end, so it can explain an ended reference but not a lost one. |
| `unwritable` | Wherever an upload must succeed, so must an extension and a deletion. |

A refusal has been held to 1 s since `fa8d8857`, less the stalls that the check measures. The 2 s were an outdated line in this journal.

## What failed

Each attempt ran against `c18f62b7`, which has all three bugs.

| Attempt | Result | Why |
|---|---|---|
| Cut the stale nodes off from the deleting gateway for the whole phase | No leak of a stale record in 3 runs | They also missed that gateway's uploads, and reads avoid a node that lacks blobs. The gateway is now drained and paused after the deletions. |
| Make them the fastest and the nearest, and pause a gateway for 20 ms at a time | 1 to 4 leaks at the edge, and no declined fill, in 4 runs | All stages read the same files, and a peer that has cached the stripe waits for the decision. |
| New files for each stage, and pauses of 50 ms | Both bugs in 2 of 2 runs | Both changed at once. With 64 shards the decision follows the stripe by a round of votes; the pause is meant to let them arrive together. |
| Block right after the partition | Only revocations were late | The firewall drops what the caller sends, so an open poll still delivered the first change. An unrelated change now comes first. |

## Runs

The first three runs used the programs of `c18f62b7`, which precedes the fixes `bb734e32`, `2f6885ae` and `8cdcb474`, with this check built in that tree.
All ran on 8 cores of a heavily loaded machine.

| Programs | Seed | Faults | Result |
|---|---|---|---|
| `c18f62b7` | 7412 | `stale_nodes` | 181 violations. The edge served a private S3 object 50 times to a token without `blob` (7151). A gateway served a blob 6 times by its deleted public reference, once without a token (7150). |
| `c18f62b7` | 7413 | `stale_nodes_without_controllers` | 200 violations: 55 and 15 of those kinds, three without a token |
| `c18f62b7` | 7415 | The three block phases | 136 `served_after_block` and 183 `accepted_after_revoke`. Each phase had both, at a gateway and at the edge (7200). |
| `caf5db1b` | 7414 | The three block phases, and `stale_nodes` | No violation in 23,245 requests, with 274 delegated fills. The last success began 3.0 s after its command. |
| `caf5db1b` | 7430 | Random for 3 minutes, with `stale_nodes` | None in 23,008 |
| `caf5db1b` | 7431 | The same in the lean layout, with two block phases and `stale_nodes_without_controllers` | None in 30,910 |
| `a55db7a1` | 7436 | Random for 150 s, with a retention of 2 minutes | None in 19,472 |
| `d8ee5546` | 7437 | `block_in_partition_with_nodes` and `stale_nodes` | None in 24,849 |

The counts are of responses, and their bugs are inferred from the caller, the process and the references. Most other violations of the first two runs are reads of a retained S3 reference by a signed token, which `52903e9c` fixed and which need no stale node.
Seed 7414 ran before `served_after_404` lost its exception for liars, but had none.

## Limits

- Bug 7150 needs a race, and showed in only a few reads of each run. Its directed tests remain the stronger ones.
- No gateway's disk hangs, no response is running during a command, and the S3 references are written without `gimbal-s3`.
- CI runs the rules' tests, but none of these phases: a stale one takes about three minutes.
- The simulation shares the rules, but not yet the stricter `served_after_404` or `forgotten_reference`.
