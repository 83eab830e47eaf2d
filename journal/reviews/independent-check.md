# Independent check of the promises

A black-box recorder and checker, written from the brief and the manual at d74b435e. It shares no code with `gimbal-lab check` and is not in this repository.
Only its routed reads use the package `client`.

17 runs recorded 1,647,720 requests. They lost no saved blob, returned no wrong byte and leaked no private blob. They found three bugs, all fixed:
[6400](../bugs/bug-6400-reconnected-gateway-uses-old-policy.md), which served blocked blobs, and [6401](../bugs/bug-6401-site-token-fails-in-an-outage.md) and
[6402](../bugs/bug-6402-old-blob-of-a-retired-key-in-an-outage.md), which refused reads while more than `f` shards were down. None of them has the fix of 6402.
The [repetition](#repetition-after-the-last-fixes) has it, and its ten runs found no violation.

## Method

- **Cluster.** Real processes on one machine: 3 controllers, 13 or 16 nodes and 4 standby nodes, 3 gateways, 2 edges, and 2 S3 instances on PostgreSQL or one on SQLite.
  One gateway and one edge have a disk cache, and one of each speaks HTTP/2. One edge is 30 ms away, except in the first run. The tombstone retention is 2 minutes, and a rotation starts about every 25 s.
- **Clients.** About 20 writers and 24 readers, with blobs of 64 bytes to 20 MiB. One write in twelve is abandoned within 400 ms, and half use `X-Reservation`.
- **Faults.** Kills, pauses, total and partial partitions, and restarts on old, empty or damaged disks: 526 of nodes, 122 of gateways, 167 of edges, 189 of S3 instances and 191 of controllers.
  Four nodes are faulty at a time, which is exactly `f` of 13 shards. One that has lost data counts until the whole cluster is repaired. Later runs also stop most nodes for up to 5 s, and some retire a writer key.
- **Rules.** Each request is an interval, and each write is acknowledged, refused or unknown. Content needs a right that is possible in some order of the writes. A 404 needs an order without one.

## Promises

| Promise | Source | Checks | Result |
|---|---|---|---|
| A read has the right bytes or is refused, also ranges, several ranges and short bodies | brief, promise 2 | 428,553 | Held |
| A saved blob or reference never gets 404 | promise 2 | 568,512 | Held |
| A saved blob is readable after the faults, and after a crash of every process | brief, promise 1 | 34,914 | Held |
| It is readable from `f + 1` shards, rebuilt ones first, without caches or whole copies | promises | 16,804 | Bugs 6401, 6402 |
| It is not refused for 30 s during the faults | promise 1 | 190,585 | Held, except (3) |
| A read gets its status in 1 s | brief, promise 3 | 954,348 | 3,165 were late; see the runs |
| No read waits 10 s, or 21 s in S3 | brief, promise 3 | 1,199,923 | Held, except (3) |
| A refusal has `Retry-After`; every status is a documented one | http-api, s3 | 365,641 | Held |
| A private blob or site goes only to its owner, or to a token for it | promises, sites | 394,630 | Held |
| A private response is not `public`; no cache lifetime passes the expiry or `exp` | http-api, signed-tokens | 352,708 | Held |
| A deletion holds everywhere after 60 s, also by owner or for all owners, after old disks and old disk caches, and once its tombstone is dropped | promises, operations | 298,426 | Held |
| The gateway or edge that deleted a blob stops at once | http-api, edge | 2,921 | Held |
| A 404 is final; no extension, publication or certificate revives a reference | promises | 329,092 | Held |
| An expiry holds at once | promises | 392,887 | Held |
| Answers have the right ID, size, owner, visibility and expiry; no write shortens a life | http-api | 74,694 | Held |
| A block holds when the command returns, or in 10 s at an edge; an unblocked blob gets no 451 | operations, edge | 427,420 | Bug 6400 |
| So does the revocation of a token or an issuer, for reads and writes | operations, signed-tokens | 145,222 | Held |
| A signed token needs its key, `nbf`, `exp`, `scope` and `blob`; a valid token is not refused | signed-tokens | 173,093 | Held |
| A running download ends at a deletion, expiry, block or revocation (only those that completed are counted) | http-api, edge | 714 | Held, except (1) |
| S3 reads and listings see every acknowledged put, copy, multipart upload and deletion, in order | s3 | 362,112 | Held |
| Only a public object is readable by key without its owner's credentials | s3 | 40,047 | Held |
| A withdrawn, replaced or deleted object stops being public by ID | s3 | 94,461 | Held |
| S3 stops after a block, and 5 s after the end of an access key | s3 | 1,254 | Held |
| A disk cache has no private plaintext | gateway | 17 | Held |
| Repair and handover finish; no process exits by itself | operations | 49 | Held, except (2) |

## Runs

The load is the machine's load average on 32 cores, mostly from other programs. It is far above the CPU load for which promise 3 is made, so these runs neither confirm nor refute the limit of 1 s.

| Seed | Commit | Layout | Shards | Seconds | Requests | Epochs, eras | Load: median, maximum | Late statuses (maximum) | Other findings |
|---|---|---|---|---|---|---|---|---|---|
| 29400 | d74b435e | lean | 13 | 60 | 60,981 | 9, 6 | 164, 197 | 0 | (1) |
| 29401 | d74b435e | convert | 64 | 240 | 169,068 | 52, 37 | 360, 930 | 0 | (1), (2) |
| 29402 | d74b435e | lean | 13 | 420 | 158,576 | 39, 23 | 432, 930 | 11 (1.86 s) | (1) |
| 29403 | d49d5164 | lean | 64 | 330 | 114,012 | 30, 16 | 229, 338 | 413 (2.58 s) | Bug 6401 |
| 29404 | d74b435e | full | 13 | 100 | 43,214 | 13, 9 | 836, 930 | 0 | Bug 6400 |
| 29406 | bd77d710 | convert | 13 | 300 | 99,724 | 35, 22 | 296, 894 | 644 (22.92 s) | (2), (3) |
| 29410 | d49d5164 | convert | 13 | 240 | 69,885 | 28, 16 | 248, 338 | 114 (2.31 s) | (4) |
| 29412 | bd77d710 | convert | 13 | 240 | 38,986 | 12, 8 | 446, 890 | 715 (28.83 s) | (3) |
| 29414 | d49d5164 | full | 13 | 330 | 107,674 | 31, 17 | 243, 338 | 381 (3.81 s) | (4) |
| 29416 | 99cd1ad1 | lean | 13 | 330 | 191,784 | 32, 18 | 125, 181 | 72 (2.55 s) | None |
| 29418 | 99cd1ad1 | convert | 13 | 330 | 164,034 | 35, 20 | 117, 181 | 25 (1.57 s) | Bug 6401 |
| 29420 | e75f207a | lean | 13 | 150 | 93,795 | 19, 11 | 136, 181 | 2 (1.22 s) | None |
| 29422 | 99cd1ad1 | full | 13 | 45 | 36,552 | 9, 6 | 147, 181 | 0 | None |
| 29425 | 8b5d3198 | full | 64 | 170 | 71,791 | 19, 12 | 225, 380 | 261 (6.19 s) | None |
| 29426 | 99cd1ad1 | full | 13 | 120 | 54,778 | 14, 9 | 210, 380 | 148 (4.73 s) | Bug 6401 |
| 29428 | 8b5d3198 | lean | 13 | 200 | 90,730 | 20, 13 | 198, 380 | 131 (5.14 s) | None |
| 29430 | 8b5d3198 | convert | 13 | 190 | 82,136 | 19, 13 | 155, 380 | 248 (4.21 s) | Bug 6402 |

1. Downloads completed after their access had ended. The recorder's receive buffer could grow to 32 MiB, and so hold the whole blob. With a fixed buffer, no later run has one.
2. A conversion to `full` stayed at one pair. In 29401 the node's index had no record of that blob, whose pairs had come back with an old disk. Such pairs go after 10 to 20 minutes; in 29406 the count fell to 0
   within that time. Later runs report the count and do not wait for it.
3. For about two minutes, two separate clusters stalled together at a load of 460 to 890. The recorder's own timers fired up to 24 s late, and `gimbal status` got no answer in 8 s. Reads were refused, or waited up to 29 s.
   Gateways at niceness -10 shared a scheduling group with the nodes and the recorder; later runs start all servers at niceness 1.
4. The checker first let a failed write's `ttl` count from at most 2 s after its client gave up. The gateways' logs show three uploads through the distant edge that committed 4 to 14 s later, which the manual allows. The rule now allows 60 s.

## The checker finds violations

- Each run falsifies up to five of its own records in each of up to 29 ways, such as a 404 for a saved blob or an old S3 version. All 2,318 were reported under the expected rule.
  One further change, a stream that survives a block, was at a gateway that the manual exempts; that selection now excludes faulty endpoints.
- A build with five planted bugs (seed 29498) failed the five expected rules: a flipped byte 55 times, a leeway of 30 s 299 times, unchecked streams 8 times, skipped S3 tombstones 65 times, and a liveness result kept for 10 minutes once.

## Not checked

- Promise 4, the brief's scale, and the refusal of overload within 1 s.
- Lying nodes, wrong clocks, power loss (a kill keeps the page cache), full or hanging disks, and damage inside segments.
- The signatures of certificates, and the removal of deleted content from the nodes' files and the disk caches.
- Upgrades, `declare-lost`, drains, imports, backups and restores, revoked certificates, and the accuracy of `health`.
- PostgreSQL's failure, S3's conditional writes and presigned POST, site domains, prewarming, `max_size` and `aud`, proxies, and the browser client.

## Observations

- A node on a snapshot older than the retention moves files to `lost+found/` (29403, 29406), as the fix of bug 6300 intends. They can hold deleted content until an operator removes them.
- A gateway that is cut off refuses many reads as `overloaded`, with "the cluster is at capacity", instead of `unavailable`.
- Uploads of 4 to 8 MB through the distant edge took up to 15 s, against a median under 1 s at the gateways (29402, 29410). That is [bug 6601](../bugs/bug-6601-tcp-proxy-slows-an-edges-uploads.md).

## Repetition after the last fixes

This part is model-tested, by a tester that wrote neither the product nor the checker. No run was repeated or discarded. The ten histories and the first three fault checks had
scheduling priority on 12 cores, two at a time. So the load averages are those of other programs, and the recorder never stalled.

### Histories

| Seed | Commit | Layout | Shards | Seconds | Requests | Slowest status | Also | Result |
|---|---|---|---|---|---|---|---|---|
| 29442 | 31021e21 | lean | 13 | 420 | 246,936 | 0.84 s | A retired key | Pass |
| 29443 | 31021e21 | convert | 64 | 300 | 178,366 | 0.83 s | | Pass |
| 29444 | 31021e21 | full | 13 | 300 | 185,044 | 0.82 s | SQLite | Pass |
| 29445 | 31021e21 | convert | 64 | 170 | 116,393 | 0.83 s | A retired key | Pass |
| 29446 | 31021e21 | lean | 13 | 200 | 109,486 | 0.81 s | Gateways isolated for 40 s | Pass |
| 29447 | 31021e21 | convert | 64 | 300 | 344,246 | 0.81 s | Waited for the last pair | Pass |
| 29454 | 901a759a | lean | 13 | 420 | 277,635 | 0.84 s | A retired key, SQLite | Pass |
| 29455 | 901a759a | convert | 64 | 300 | 174,092 | 0.82 s | | Pass |
| 29456 | 901a759a | full | 13 | 300 | 204,907 | 0.84 s | | Pass |
| 29458 | 901a759a | convert | 13 | 200 | 109,557 | 0.82 s | Gateways isolated for 40 s | Pass |

The four runs at 901a759a had 766,191 requests and 474 faults, and the other six 1,180,471 and 650. The checker reported all 1,399 falsified records. Two rules were stricter than before:

- **The limit of 1 s** also applied to partitioned gateways and edges, and no stall of the recorder was subtracted. All 1,213,461 reads met it. Paused and restarting endpoints, routed reads and S3 are exempt.
- **Refusals.** Endpoints without a fault refused 109 of 199,693 reads of saved blobs, each while more than four nodes had a fault or within 3 s of that.

### Other checks at 901a759a

| Check | Seeds | Result |
|---|---|---|
| `gimbal-lab check` for 6 minutes: full; lean; lean with `--convert`. The last two had a retention of 2 minutes. | 29461, 29462, 29450 | No violation in 162,336 requests and 16 of the 17 phases. The slowest refusal took 816 ms. |
| The remaining phase, `f_shards_fail`, in lean | 29463 | No violation in 6,116 requests |
| Simulation: plain, with the floor and with layouts | 2903001 to 2904000 | **2903730 fails** with the floor; the others pass |
| 1,681 site paths with dots, `//`, escapes, `;`, queries and wrong tokens, at a gateway and an edge | | 26,896 answers are equal with and without `net/http`'s parser, and to those of 31021e21. None has private content without its token. |

Seed 2903730 is the open [bug 6304](../bugs/bug-6304-era-refuses-a-deletion-of-all-references.md): era 9 began 3 ms after a `DELETE ?all=true` had signed its tombstone, and the request got 503 `superseded`.

### The checker's four relaxations

| Relaxation | Verdict |
|---|---|
| A fixed receive buffer | Justified, and a repair of the recorder: a server cannot withdraw bytes that the client's kernel holds. The build with unchecked streams still failed. |
| An abandoned write may commit 60 s late | Justified, but too wide. Every late write had `X-Reservation`. The three that were traced were first uploads, which rank below all later writes and need no check of the connection. With 2 s for all writes without that header, four old records and the ten new ones show no such violation. |
| The conversion need not finish | Justified. Four of the new runs ended with 1 to 22 unconverted pairs. The one that waited saw its last 7 go unaided, 13 minutes after its start, which matches the removal of garbage. The pairs were not identified. |
| 30 s for a block at an isolated gateway | It matches `docs/limits.md`, but **that is a weaker promise** than the 10 s that the manual gave before bug 6400. Release 81d8f49 had no bound for such a gateway. 10 of 452,396 served reads needed the allowance. |

### Findings

- [Bug 6600](../bugs/bug-6600-restore-refused-just-after-a-kill.md), fixed: `gimbal-s3` refused a restore just after a kill.
- [Bug 6601](../bugs/bug-6601-tcp-proxy-slows-an-edges-uploads.md), open: a TCP proxy slows a distant edge's uploads. So few large uploads through that edge completed in these histories.
- **A simulation of bug 6402 with 16 shards** had been dropped because it did not end within 40 s. Its source is lost. Ten reconstructions with 7 to 16 shards ended within 7 s, and none hung, with or without the fix.
  One is now a test. The likely cause was the build under load, which is unproved.
- **The [503 behind a slow added reference](tombstone-floor-archives.md)** occurs in the simulation too, if `f` shards are silent and a new owner lacks the pair. It ended after about 1 s, and the blob was then served.
  `docs/limits.md` now states it. The phase `f_owners_pause_in_handover` still forbids it, and so can fail.
- **Two tests that had been changed** are as strict as before. `TestNewOwnerSpacesItsMergesOnBusyCores` fails without the spacing and with half of it. `TestSlowConsumersAndStuckReadsDoNotFillTheLimit`
  fails in both versions if slow consumers count against the limit, and passes in both without the limiter's probes.

### Still not checked

The [list above](#not-checked) holds for the histories. The fault check and the simulation add lying nodes, overload, wrong clocks and power loss, but on one machine or in virtual time.
This repetition has no run on separate machines, no upgrade, no run of `TestS3KeysAreLinearizable`, and nothing on promise 4.
