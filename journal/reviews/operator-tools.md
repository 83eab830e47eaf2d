# Test of the operator's tools, and of five late fixes

A model tested 0699451f on real processes, on a machine with a load average of 140 to 400.

## Found

| Bug | At b42e31a3 |
|---|---|
| [8333](../bugs/bug-8333-erasure-checks-fill-a-slow-link.md): the checks of bug 8120 filled a slow link without end | All pairs are erased within 58 s, on links of 5 and 10 Mbit/s. |
| [8332](../bugs/bug-8332-lease-outlives-an-unrecorded-loss.md): bug 8130 remained after a loss under a leader of d74b435e | All private blobs get 404. |
| [8292](../bugs/bug-8292-import-refuses-an-ext4-disk.md): an unreadable directory beside the store stopped `import` | All blobs are restored. The command exits with 1 for that directory. |
| [8293](../bugs/bug-8293-import-fails-after-an-erasure.md): `import` failed for a file whose pairs were erased | It exits with 0 after 400 s. |

**Not fixed:** the trigger of [bug 8060](../bugs/bug-8060-slow-link-decodes-unconverted-pairs.md) still causes decodes with blobs of 24 MiB. In 7 of 12 runs, the handover took 3.5 to 4.9 network bytes per byte.
Four runs without a conversion took 1.0, and d74b435e decodes too. The decodes start within about 10 s, so the stall timeout is not the cause. The forecast from a first rate near 0 may be.

## What held

| Trial | Result |
|---|---|
| Random drains, removals, rotations, layouts, backups, restores, imports, new keys and addresses, and emptied controllers, under load | No wrong answer or listing in 63,000 requests. In two of the three runs, restarts switched between d74b435e and this version. |
| A random history, a loss beyond `f`, and an import or returned disks | Every reference returned in 12 runs, with retired writer keys, conversions, restores, data of d74b435e and records below the floor. |
| 18 rotations under load on links of 20 or 40 Mbit/s, with 0 to 10 of 10 nodes on d74b435e | No read failed. They took 22 to 86 s, and one with only d74b435e exceeded 100 s. So a slow rotation does not need mixed versions. |
| `health` after lost blobs are imported, uploaded or deleted | It leaves `reads_unavailable` within 16 s. |
| Bug 8130 with an edge and its disk cache, and with a restore | Held |
| Bug 8132: `list` and `at-risk` across three losses, beside a node of d74b435e | Both were right. Reads showed bug 8131. |
| Bug 8140: `lost+found` is a link to a node's segments, or segments are links to a backup | No file changed. |

## Leads

- After a restore, `import --restore` needs every gateway that enrolled since the backup to enroll again with its keys. If one was replaced and its directory deleted, only `--output` seems to remain.
- Bug 8333 was not run with 64 nodes, or with reads that fill the link.
- The alert rules were only read, and no certificate was left to expire.
