# Bug 510 (open): `noisy-clients` exceeds a ratio of 3

- **Found by** the benchmark `gimbal-lab bench noisy-clients` at d074020: 3.08 and 2.79 on a quiet host, in the phase with 40% of the nodes down.
- **Suspected cause.** A regression in 0d127a8 or 343a6d6. The first had made a failed probe leave its node unmarked ([bug 507](bug-507-failed-probe.md)).
- **Tried.** The fix of bug 507. It alternated with cbb4dce, which precedes both suspects, on a quiet machine with 32 cores (`--duration 65s --set settle=0s`):

| Ratio with 40% of the nodes down, by seed | 9502 | 9503 | 9504 |
|---|---|---|---|
| cbb4dce | 2.50 | 2.24 | 2.45 |
| e36f0eb | 2.52 | 2.68 | 2.24 |

No regression shows, so there is nothing left to bisect. Seeds 8501 and 9501 gave 2.42 and 2.57 after that fix.

- **Why it stays open.** The [trace](#trace) shows that the links set the ratio, which for some seeds is near 3. Nothing was changed for a host that withholds CPU time.
- **Expected failure.** TestNoisyClientsDoNotRaiseTheLatencyOfOthers, on a seed that once gave 3.40. It can pass.

## Trace

Each phase ran alone at 59557e9, once per row, on 10 reserved cores of a loaded machine. The outage is 20 s at `--scale 0.5` with a corpus of 400 MB. *FIFO* replays the
access log through one link with the rate of all running nodes, at the measured 1.14 node bytes per byte.

| 40% of the nodes down | Control, test p99, ms | Ratio | p99 in the gateways | FIFO with all nodes, with 60% | Its ratio |
|---|---|---|---|---|---|
| Seed 29600 | 30.6, 60.2 | 1.95 | 57.5 | 17.5, 40.9 | 2.3 |
| Seed 29601 | 41.2, 92.3 | 2.15 | 88.3 | 26.9, 70.5 | 2.6 |

**The slowest 1% wait for the remaining links.** They are reads of about 1 MB that arrive in a few bursts, behind larger ones. Of 51, none was hedged or deferred, and none waited 0.3 ms for
admission. Eight had asked a dead node, at the kill or [in the last second](#after-the-freshness-window). The real downloader in virtual time, without absent IDs or CPU cost, has the same
ratios at full size: 18 to 44 ms and 22 to 47 ms.

**No order of service reaches 2.** The load of 35% becomes 58%, and a read has 38 holders instead of 64. The lab's schedules at full size, through ideal links (`5605eea`):

| p99 with all nodes, with 60%, ms | Seed 29600 | 29601 | 29602 | 29603 | Ratios |
|---|---|---|---|---|---|
| Each read alone | 10, 16 | 10, 17 | 12, 20 | 10, 17 | 1.67 |
| One queue, in order of arrival | 12, 27 | 14, 34 | 16, 42 | 12, 33 | 2.3 to 2.7 |
| The shortest first | 16, 52 | 20, 67 | 19, 57 | 17, 58 | 3.1 to 3.4 |
| By arrival plus half of its own transfer time | 12, 28 | 15, 36 | 16, 40 | 13, 33 | 2.3 to 2.5 |
| The largest 0.8% last | 11, 26 | 14, 32 | 13, 28 | 12, 33 | 2.1 to 2.7 |
| A queue per node, and a perfect choice of holders | 14, 33 | 16, 40 | 21, 51 | 15, 39 | 2.3 to 2.7 |

The measured ratios are lower only because the control run has 13 to 14 ms of overhead, and the test run 19 to 22. Removing it would lower both p99s and raise the ratio. Nothing was changed.

**The crawl** had a ratio of 1.49 (83 and 123 ms; `--scale 0.25`, 15 s, seed 29602). With one gateway stopped for 25 ms of every 100, the other's clients had 1.85. Inside the stopped one, p99 rose from
159 to 299 ms, and no background read was refused. The ratio of 6 was not reproduced: there the host also stopped the nodes and the generator.

## After the freshness window

With more than `f` shards down, no node can complete a round of anti-entropy, so all become stale within 30 s. In seed 29600 that happened after 18.5 s. Every miss then asks all owners, the dead
ones too, and the median rose from about 12 to 27 ms. While an owner is silent instead of refusing the connection, the read waits 200 ms for its tombstone, as
[the protocol](../../docs/internals/protocol.md) requires. The restart of the 20 nodes cost up to 400 ms for 0.7 s. The scenario's window of 20 s hides most of this; a longer outage would not.

## Deferral during the outage

`TestScenarioReplay -scenario.name outage -scenario.down 0.4` runs the real gateways in virtual time, at a quarter of the size. The limit is one link with 95% of the running nodes' rate, in order of arrival.
The trial let [deferral](../../internal/gateway/download/deferral.go) work although over a quarter of the nodes have failed.

| p99, ms | Seed 11 | 12 | 13 | 14 | 15 | 16 | 17 | 18 |
|---|---|---|---|---|---|---|---|---|
| The limit: all nodes, 60% | 37, 138 | 37, 93 | 33, 105 | | | | | |
| All nodes | 42 | 45 | 39 | 67 | 32 | 64 | 36 | 42 |
| 60% | 144 | 109 | 128 | 156 | 74 | 167 | 98 | 99 |
| 60%, with deferral | 111 | 114 | 120 | 157 | 73 | 178 | 115 | 100 |

The gateways are within 4 to 22% of the limit, whose own ratio is 2.5 to 3.7. Deferral changes the mean from 122 to 121 ms, and was not adopted.
On a host that is short of CPU time, [the admission window](../design/large-launches.md#nodes-that-wait-for-a-core) can be the obstacle instead; that was shown for a launch, not for this scenario.
