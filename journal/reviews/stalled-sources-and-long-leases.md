# Test of stalled sources, disconnected sources, full disks and long leases

The fixes of bugs 7703, 7710 to 7715 and 7734, and the leases that last an era, were tested on the real programs at d28b6ebd. Each case ran once, on a busy machine.

**Found and fixed:** bugs [7960](../bugs/bug-7960-broken-link-cancels-notice.md), [7961](../bugs/bug-7961-copies-keep-space-from-large-pair.md) and
[7962](../bugs/bug-7962-retried-pair-reports-full-disk.md). None loses data or gives a wrong answer.

| Case | Result |
|---|---|
| A disconnected source is wiped once it is `standby`, and only `f + 1` shards stay up | All 24 blobs are readable. |
| It is wiped after the segments of 4 of the other 6 nodes were overwritten | All 24 blobs are readable. |
| Blobs are deleted while it is `standby` | They leave its files. |
| Blobs with leases of 28 epochs are deleted, withdrawn, blocked or expire. A holder misses that, an edge is paused, 28 more epochs pass, and nodes and gateways restart. | None is served after 61 s. The same holds with either half of the nodes, gateways and edges at d74b435e. |
| A source is killed every 6 s, for 3 s | Every byte is copied from it. |
| A source is killed as its epoch starts, for 3 s | 84% is copied from it. |
| A source dies while clients upload, extend and delete | Every write succeeds. |
| One of 16 sources dies, and the receiver has 6 Mbit/s | The others deliver 97% of the bytes. |
| The scripts of 7703, 7713, 7714, 7715 and 7734 | They pass. |

`TestCallWhoseBytesArriveSlowlyIsNotCancelled` is as strict as before the fix of 7710. Its only new statement is the tick's call of `bypassStalledSources`, without which it could not fail.

**Leads.**

- A receiver with two sources at about 25 KB/s each kept copying for 120 s, with `--slow-source-timeout 40s`. Neither is slower than the other, so neither is bypassed. Another run, with only that receiver limited, did not repeat it.
- With one dead source of 16 and a receiver at 2 Mbit/s, 16% of the restored bytes were decoded after 480 s. Repairs that fill the downlink count as a stall of the other sources, whose pairs may then be decoded too.
- A receiver's downlink that is full of uploads was not tested, nor were leases across the end of an era.
