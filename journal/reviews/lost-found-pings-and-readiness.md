# Test of erasures in lost+found, an edge's pings, deferred builds, readiness and repeated trials

A model tested the fixes of bugs 7943, 6601, 8640, 8336 and 8334 on the real programs at 9e61dd17, on a busy machine. It found no new bug.
Each case ran once. The new scripts are `verify-node-*`.

## Bug 7943: no pair of a saved blob left lost+found

A drained node kept the segments of 18 saved blobs for 8 minutes. Twelve had been deleted and stored again, six of them under another reference. The owners' old disks had only the deletions.
A second set of files also had six deleted blobs.

| The four owners | Files of saved blobs | Files with deleted blobs |
|---|---|---|
| 46 requests for a rotation, one every 10 s | Unchanged | Erased pairs in all |
| Old disks, also with the controller's and the gateway's | Unchanged | Unchanged |
| Old disks and `declare-lost`, also with a paused schedule | Unchanged | Unchanged |
| Empty disks and `declare-lost` | Unchanged | Unchanged |
| Old disks, an empty controller and gateway, `restore` and `declare-lost` | Unchanged | Unchanged |
| Two of d74b435e | Unchanged | Unchanged |

## Bug 6601: uncached reads beside an edge's uploads

The link had a deep queue, and uploads of 3 MB ran for 60 s. Congestion filled the queue during the first pings. Read times are the medians of each 10 s after the first.

| Link | Reads at 8ba071f7, ms | Reads now, ms | Uploads at 8ba071f7 | Uploads now |
|---|---|---|---|---|
| 20 Mbit/s, uplink congested at first | 6 to 9 | 6 to 8 | 33 | 32 |
| The same, downlink | 7 to 9 | 7 to 9 | 38 | 38 |
| 20 Mbit/s behind a proxy of 30 ms, 12 writers | 39 to 42 | 43 to 46 | 7 | 44 |
| The same, uplink congested at first | 38 to 40 | 40 to 43 | 6 | 33 |
| 3 Mbit/s behind that proxy, uplink congested at first, 2 writers | 48 to 53 | 63 to 70 | 5 | 5 |

In the last case, seven requests got 503 with either version. An edge of d74b435e behind the proxy made 148 uploads on 100 Mbit/s, and no request failed.
Behind a proxy of 200 ms, five uploads of 6 MB took 3.05 s and then 0.7 to 1.1 s.

## The other fixes

- **8640.** A node lacked 14 copies during a rebuild of over 70 s, and built them within 3 s once its link was free. The renewals themselves were not observed.
- **8336.** Four gateways stayed ready with paused nodes, without nodes or a controller, and cut off from each other. They also did when all lost large packets to the nodes, beside a restarting gateway or one of d74b435e. Two stayed ready on an overloaded link.
- **8334.** The handover after a brief congestion took 56 s. With equal links it took 111 s, where a copy needs 94 s.

## Replaced tests

- `TestGatewayThatAlsoLacksItsPeersIsNotReady` fails without its fix. It now passes small calls on an earlier connection, as the real fault does, and also cuts off the controller.
  It no longer covers a gateway that has lost those connections too, which stays ready.
- `TestReleasedPairThatAwaitedItsErasureAtARestartLeavesLostFound` required an erasure without evidence of a deletion, which could lose data. It now checks both outcomes.

## Not tried

- From the code: a deferred build in a slot that never becomes complete waits for the next renewal scan.
- Several edges on one gateway's link, more than 9 gateways, and expiries in lost+found.
