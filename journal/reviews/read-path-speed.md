# Test of the changes for the cost of a read and for overload (model-tested)

The changes are those of [read-cost.md](../design/read-cost.md) and [overload.md](../design/overload.md), and the fixes of 6570 and 7731. The runs had six cores of a shared machine.

## Found

- [Bug 8080](../bugs/bug-8080-half-closed-client-gets-503.md), fixed: after a pause, a client that had closed its sending side got 503. curl, nginx and other pipelining clients got their blobs.
- [Bug 8081](../bugs/bug-8081-indivisible-write-spans-copies.md), fixed: one indivisible write carried several copies.
- **The cost that [7840](../bugs/bug-7840-gateway-never-starts-to-read-copies.md) predicts is real.** Behind a TCP proxy with a round trip of 40 ms, a blob of 5 MB takes 134 and 137 ms, against 93 and 97 with a gateway of d74b435e. Blobs of 20 KB take 44 ms with both.
- **Less garbage doubles the collector's share** in `viewers --scale 0.3`: 3.2 to 3.3% of the gateway's CPU time against 1.5 to 1.6% at 8a09fbe5, for a peak of 290 MiB against 365 to 382. The CPU time per byte is the same within the noise.
  A third run, with 23% of steal time, refused 24% of the streams. With `GOMEMLIMIT=300MiB` and `--read-memory=192MiB` the share is 3.4%, and no stream fails.

## Held

| Trial | Result |
|---|---|
| Blobs of 2 KB to 4 MB at 160 Mbit/s. A link flaps to 4 Mbit/s, two fall to 2, and two nodes or a gateway pause. | No failed read in three runs. Fills resume after the gateway's pause. |
| Overload of links of 10 Mbit/s, with three busy loops per core. One of seven nodes pauses, and then dies. | 949, 811 and 792 reads in 15 s, and the rest get 503. No live node leaves the state `active`. |
| A busy gateway with fills, whose clock is off by 2 s or steps by up to 60 s | All reads at the other gateway succeed. |
| The same with an edge | Inconclusive: the edge's load causes 503 with correct clocks too, also at d74b435e. The steps reset open responses in both versions. |
| Nodes or a gateway of d74b435e beside the others, with correct clocks | Only 200 and 503, and no wrong byte |
| Six programs poll the status during ten `rotate --wait` | None of 1,167 results is older than an earlier one. |
| `record-promises` before and after the two fixes | No violation in 26,645 and 14,857 requests |

## The changed tests

- **`TestLaterSliverOvertakesACopyOnALimitedLink`** is weaker at 96 Mbit/s. No promise covers the overtaking, and the manual allows a write of one copy. `TestSliverWaitsForAtMostOneCopyOnItsConnection` now pins that bound at 160 Mbit/s.
- **The lost case "the path has changed"** is back in `TestGatewayFollowsAChangeOfThePathToTheCopies`. Its network reports a new round trip at once, whereas Linux keeps its minimum for 5 minutes by default.
- **7731's test** still fails without the translation of priorities.
- **`passLeaseWindow`** asserts that the window has passed, so its callers are as strict. In the case "the holder misses them", the leases no longer end during the absence. A trial showed that two eras do not pass while that node is down, and "the disk is old" covers a start with ended leases.

## Not tested

- A node measures its link only while a write waits. If the link slows and its copies never overlap, it keeps the old rate for up to 10 s.
- The probes of 6570 between gateways with a real delay, a cgroup's memory limit, and the CPU time of the two fixes.
