# The browser's failover, manifest loads and the decoder's limit

A model tested the fixes of bugs 8332, 8337, 8340 to 8344 and 8400 to 8405 at 9278464c, on a heavily loaded machine.

## Found

- [Bug 8520](../bugs/bug-8520-first-site-read-through-a-distant-edge.md), fixed: first reads of small sites got 503 through an edge at 200 ms.
- A cost of bug 8340's fix: if each gateway has its own bottleneck with a queue of seconds, an upload delays its own probes. Four single uploads restarted one to three times, and all finished, in up to twice the time.
- A cost of bug 8332's fix: an upgraded edge drops the private files of its disk cache twice, at its start and a minute later. Public files stay.
- [Bug 8338](../bugs/bug-8338-outage-is-called-an-overload.md): with three of four nodes killed, 4 of 9 reads of an idle cluster got the code `overloaded` instead of `unavailable`. 72f25335 does the same.

## Held

| Bugs | Test | Result |
|---|---|---|
| 8340 | Chromium with one of three gateways paused; then deletions or private uploads; then the gateway resumes | Eight failovers took 2.1 to 2.6 s. No late attempt made a blob public. |
| 8340 | One shared uplink of 0.3 to 2 Mbit/s, with short and long queues and no added delay | No upload restarted. |
| 8340 | `write-failover.test.ts` | 20 of 20 runs passed. |
| 8341, 8520 | A deletion, a block or a token's expiry after the first read of a private site of 250,000 files, at a gateway and an edge | Every decision was right, also for anonymous readers and other owners. |
| 8341, 8520 | Eight such manifests with 128 MiB of `--read-memory` | Served within nine attempts, with a peak of 480 MiB. |
| 8342 | The code and its test | No fault. It was not run on the programs. |
| 8343 | Uploads, deletions and a drain with 4,096 partitions, and with 256 shards | No message was refused. By the code, the largest has about 90,000 elements. Processes of d74b435e were not run at those sizes. |
| 8344, 8332 | A young cluster's disk cache for 5 minutes, and `hunt-operator-lease-outlives-unrecorded-loss` | Only deleted files left the cache, and no private blob was served. |
| 8337 | Three drains and three joins | 1.0 network bytes per byte. |
| 8400 to 8403, 8405 | Their scripts | All passed. That of bug 8405 reached the fix in one of four runs, and otherwise deleted nothing. |

`TestCommandsReportWhatTheyDid` now expects a warning instead of a failure for a wrong owner, which is the intended change of bug 8404.

The choice for [an unreadable pair in a drain](../design/unreadable-pair-in-a-drain.md) was not refuted: a read error that ends cannot be told from one that lasts. Its test passed, and the rejected option was not rebuilt.
