# Launches of large blobs

## Problem

With blobs of 3 MB, a launch overloaded the nodes even when the caches together were 1.4 times the crowd's blobs (bug 513).

## The cache policy

A replay through the `cache` package reproduced it: two gateways of 800 MB, a Zipf background at half of the nodes' capacity, and a crowd of 1.1 GB at all of it.
Percent of that capacity read from the nodes, with the crowd's part in parentheses (one seed):

| Policy | First 2 s | 5 to 20 s | 20 to 60 s |
|---|---|---|---|
| Before | 84 | 63 (32) | 63 (32) |
| A return ages the cache 32 times instead of 128 | 109 | 42 (15) | 34 (4) |
| Each use of a filled stripe of a blob above 2 MiB weighs 1/8 | 77 | 50 (22) | 49 (21) |
| Aging by 128 in a burst, and by 28 on average | 84 | 48 (19) | 44 (13) |
| **The last two** | 78 to 80 | 42 (15) | 38 (10) |

Fast aging sustained itself: an evicted stripe returned, aged the cache, and so evicted the next. Slow aging alone admits the crowd too late. The lower weight raises fills from 59 to 73% of
that capacity. For every blob above 1 MiB it doubled the fills of `launch`, so smaller blobs keep their weight, and the replay of `gateways` is unchanged. A weight of 1/64 gained nothing more.

## Prewarming

| Option | Result |
|---|---|
| A GET of each blob | Keeps nothing, and an operator has no token for a private blob. |
| A call to each process | An edge has no listener for that, and a restart loses the pins. |
| **A list in the policy** | It already reaches every gateway and edge. Each pins its share, and reports the version that it has loaded. |

An edge gets a private blob because the signed policy names its audience. Readers are still authorized one by one.

## Results

`--scale 0.25 --duration 20s --set settle=0s`, seed 55611, four clusters at once on 8 cores each of a quiet machine, one run each. A run has only 485 background reads, so the p99 is its fifth slowest.

| Scenario | Control, test p99, ms | Ratio | Crowd's p99, ms | Node bytes per byte | Refusals |
|---|---|---|---|---|---|
| `launch-large-cached`, earlier policy | 107, 532 | 4.96 | 527 | 0.48 | 1 |
| `launch-large-cached` | 91, 317 | 3.47 | 375 | 0.39 | 0 |
| `launch-large-prewarmed` | 92, 163 | 1.76 | 26 | 0.29 | 0 |
| `launch-large` | 121, 2,121 | 17.6 | 2,163 | 0.55 | 514 |

No read failed, and the slowest refusal took 808 ms. The targets of 3, 1.5 and 900 ms are missed. In `launch-large` the demand exceeds the links, and refused reads succeed at a retry. The earlier policy was not run there.
