# Test of the controller's fixes, the bypass of a late source, and readiness by probes

A model tested bugs 6144, 7700 to 7705, 8200 to 8208 and 8334 to 8336 on the real programs at 65b0d966, on a busy machine. The scripts are `check-control-*`.

## Found

| Find | Evidence |
|---|---|
| A withdrawn rotation starts if it has replaced another | [Bug 8440](../bugs/bug-8440-withdrawn-replacement-starts.md), fixed |
| A fourth zone that cannot copy gains and loses slots without end | [Bug 8441](../bugs/bug-8441-fourth-zone-gains-and-loses-slots.md), fixed |
| The trial of [8334](../bugs/bug-8334-slow-only-source-is-never-bypassed.md) does not end in time on equal links in the lean layout | With 7 shards, a late replacement took 181 and 311 s, against 96 s at 72f25335 and at d74b435e. With 16 shards it was unfinished after 401 s, against 96 s at 72f25335. `takeSlowPairs` credits a pair when it is taken, not when it is restored |
| The probes of [8336](../bugs/bug-8336-gateway-without-large-packets-stays-ready.md) can make every gateway unready | Both of two after 27 s, if the nodes' links lose large packets, or 128 readers saturate a shared link of 2 Mbit/s. 72f25335 keeps both ready. Most cached reads then fail in either version. At 5 to 20 Mbit/s both stayed ready |

## Held

- Three runs of 5 minutes, one beside processes of d74b435e, with kills, pauses and 8 losses of all controllers' disks: none of 3,215 confirmed blocks and 250 revocations was lost.
  The status showed no rotation twice, and none that had failed. It was polled, and missed 19 of 188 that had started.
- The stop of an etcd leader did not fire with one controller, or with an fsync of 3 s on all or 8 s on the followers. It fired when all links lost large packets, and when they
  shared 5 Mbit/s beside 100,000 blocks. There was then no working leader until the fault ended, and one within 2 s after it, with the stored state.
- With 256 shards, 4,096 partitions and 199,000 blocks, a backup had at most 8.6 MB. One announcement was refused; a block, a revocation and an eviction then worked.
- A fourth zone on a small disk, and two new zones beside an overloaded one, settled in one epoch.
- 8335, with one source killed: 22 MB decoded in 153 s, against 45 MB in 193 s at 72f25335 (one run each).
- The edited tests are as strict. `requestRotation` passes a request ID, which keeps its rotation queued as before.

## Not tested

7701, 7704 and 7705 were only read. No run dropped an announcement for size. Filling a vacancy has no backoff, so it may repeat like bug 8441.
