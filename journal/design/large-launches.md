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

## A crowd that exceeds the caches

In `launch-large`, caches that held only the crowd would miss 30% of its reads. They missed about half, so the links stayed full and p99 grew with the length of the run.
Such a crowd never stops returning, so aging ran at its mean limit: a half-life of 0.9 s, for blobs that are read every 1.8 s. The policy was then LRU, and each background miss evicted a part of the crowd.

The prototypes (`5605eea`) replay the lab's schedules at `--scale 0.25` through the `cache` package, after a control run. Node bytes are a percentage of capacity, as the mean of seeds 29601 to 29606.
p99 is that of one FIFO link in 120 s, as the median and the worst seed.

| Aging | `launch-large`: first second; settled | p99, ms | `launch-large-cached`: seconds 1 to 3; settled | p99, ms | `launch`: first second |
|---|---|---|---|---|---|
| Before | 114; 91 | 1,900; 3,630 | 75; 39 | 150; 272 | 72 |
| Large fills cause none | 119; 85 | 860; 1,760 | 94; 31 | 310; 649 | 78 |
| Also only by the first return of an entry without hits, with ghosts of 8 capacities | 122; 78 | 920; 1,527 | 95; 32 | 300; 686 | 93 |
| Only entries without a ghost raise the mean limit | 115; 89 | 1,290; 2,867 | 86; 33 | 140; 457 | 73 |
| At most one half-life in 3 s, after the burst | 115; 79 | 560; 995 | 75; 38 | 150; 272 | 72 |
| **The same, for blobs above 2 MiB** | 114; 81 | 660; 1,038 | 75; 39 | 150; 272 | 72 |

- Each rule that counts bytes trades the first seconds against the settled state, and so did aging by the rise of the returns' share. Only time tells the two apart: in a launch, a cache turns over three times as fast.
- The limit in time has the same cost where the steady traffic already reaches it. With links four times as fast and the same caches, the first second of `launch` rose from 72 to 98%. The restriction to large blobs makes
  that 78%, and leaves workloads of small blobs unchanged. At that speed, the worst p99 of `launch-large-cached` still rises from 272 to 348 ms, and the median one of `launch-large` falls to 930.
- Wrong guess: that deferral, which affects most reads of this size, causes the tail. In the model below, p99 without it was 1 to 22% lower in `launch-large`, but 9 to 22% higher when prewarmed.

A second prototype runs two real gateways and downloaders against mock nodes in virtual time, with the slow link and blind retries, but no rotation. For 50 s of `launch-large`:

| Before, after | Seed 29601 | 29602 | 29604 | 29605 |
|---|---|---|---|---|
| Background p99, ms | 1,060, 983 | 814, 830 | 760, 572 | 772, 602 |
| Refusals | 791, 341 | 273, 227 | 122, 0 | 108, 2 |
| Node bytes per byte | 0.59, 0.54 | 0.58, 0.54 | 0.58, 0.54 | 0.57, 0.55 |

On real processes the gain is smaller, since reads that wait already share their fetches. `launch-large --scale 0.25 --duration 55s --skip-control`, 59557e9 and the change at the same time on 10 reserved cores:

| Before, after | Seed 29611 | 29612 | 29613 |
|---|---|---|---|
| Background p99, ms | 1,277, 1,026 | 1,179, 1,089 | 769, 682 |
| Crowd's p99, ms | 1,277, 832 | 1,067, 996 | 761, 636 |
| Refusals | 1,631, 626 | 1,211, 953 | 252, 23 |
| Failed reads, of about 3,400 | 6, 0 | 1, **2** | 0, 0 |
| Node bytes per byte | 0.615, 0.617 | 0.633, 0.618 | 0.583, 0.568 |

One seed of three meets the targets of 900 ms and no failed read.

With the change, runs of 25 s on seeds 29614 and 29615 gave `launch-large-cached` ratios of 3.57 (80 and 287 ms) and 3.27 (99 and 323 ms), and `launch-large-prewarmed` 1.89 (97 and 183 ms) on the second.
The first seed's prewarming was refused: its 75 blobs hash so unevenly that one gateway owns 239 of their 330 MB, and may pin 180.

## What remains

The first 5 s, in which each blob must cross the links once. An ideal cache that knows the future, before one FIFO link, against the model in virtual time (20 s, before the change):

| Background p99: ideal, model, ms | Seed 29601 | 29602 | 29603 |
|---|---|---|---|
| Control run | 77, 80 | 70, 74 | 70, 76 |
| `launch-large-cached` | 296, 296 | 563, 647 | 228, 341 |
| `launch-large-prewarmed` | 79, 144 | 117, 172 | 75, 127 |
| `launch-large` | 714, 1,530 | 620, 1,217 | 311, 594 |

- With enough cache, the ideal ratio is 3.3 to 8, so an unannounced launch cannot meet 3 in order of arrival.
- Prewarmed, the pins leave 115 of 400 MB to the background, whose node bytes rise by two thirds. The ideal ratio is 1.0 to 1.7, and the model's 1.7 to 2.3. One FIFO link with the model's own misses gives 101, 133 and 92 ms, or 1.3 to 2.0. The other 35 to 43 ms were not traced.
- When the backlog passes about 700 ms, one refusal starts the [overload mode](admission.md), and all waiting reads retry every 50 ms in random order. A few use up their 27 attempts. Without that mode, two seeds had 72 and 40 refusals
  instead of 734 and 614, and no failed read instead of 3 and 2. `overload` needs the mode in order to recover, so it stays.

## Other orders and policies

`TestScenarioReplay` sends a scenario's reads at `--scale 0.25` for 20 s through two real gateways in virtual time, with the slow link, blind retries and three nodes whose handover never ends. Its caches stay warm from the control run.

```sh
go test ./internal/gateway/download -run ScenarioReplay -v -scenario.name launch-large -scenario.seed 13
```

**The limit.** The same schedules passed one link with 92% of the nodes' total rate, behind one cache that gives the crowd all its space and never evicts it. That link is then 70 to 89% used, and the control run's p99 is 66 to 69 ms.

| `launch-large`: background's, crowd's p99, ms | Seed 11 | 12 | 13 |
|---|---|---|---|
| In order of arrival | 273, 244 | 394, 345 | 321, 322 |
| By arrival plus the read's own transfer time | 278, 224 | 375, 331 | 297, 300 |
| The shortest first | 624, 270 | 557, 572 | 385, 329 |
| Reads above 8 MB last | 535, 265 | 472, 499 | 322, 199 |
| The background first, which no gateway can recognise | 180, 514 | 125, 619 | 101, 486 |
| The replay | 252, 349 | 199, 147 | 599, 553 |

No order keeps both within three times the control run. That is no proof: a bound over all schedulers that know the future, and may delay 1% of the reads at will, came out as 0.
The replay's cache does better than that fixed one on seed 12, and the replay is 1.9 times slower on seed 13. The rotation makes no difference to it.

Each change by itself, one run each. Repeats of the unchanged code differ by up to 12%, and none was adopted:

| Background's p99, ms | Seed 11 | 13 | 29601 | 29602 |
|---|---|---|---|---|
| Unchanged | 281 | 587 | 295 | 576 |
| No deferral | 300 | 542 | 317 | 589 |
| Twice the admission window | 277 | 570 | 382 | 558 |
| Reads wait 700 ms after a refusal, not 50 | 243 | 533 | 370 | 561 |
| Large filled stripes have no weight | 240 | 576 | 342 | 566 |
| A half-life of 12 s for large blobs | 312 | 624 | 591 | 543, with 35 refusals |

## Nodes that wait for a core

On cores that other programs filled, `launch-large` failed 7 to 18% of its reads while the links were only 28 to 43% used, at d74b435e too and in both layouts. The replay does the same with `-model.lognormal`, which delays each write:

| Median delay | Window | Control, test p99 of seed 11, ms | Of seed 13 | Refusals |
|---|---|---|---|---|
| 3 ms | Unchanged | 368, 827 | 284, 1,029 | 47; 186 |
| | Doubled | 284, 701 | 308, 737 | 4; 5 |
| 10 ms | Unchanged | 1,020, infinite | 1,477, infinite | 14,018; 15,204 |
| | Doubled | 1,039, 3,154 | 955, infinite | 1,239; 2,431 |

So the [admission window](admission.md) then limits the throughput, not the links: it takes the delay for a queue of its own fetches. It was not widened, because it is also what bounds that queue where the reads themselves fill the
cores, which virtual time cannot show, and no quiet machine was free for `overload`.

**A doubled window only while limited links have under 100 ms of queue was then tried, and not adopted.** It helps where other programs take the nodes' cores, and harms where the reads themselves do.
The real runs of a cell had one seed and ran at the same time. Cells are refusals, unchanged and then doubled:

| | First seed | Second | Third |
|---|---|---|---|
| The replay with a median delay of 6 ms | 3,210, 301 | 86, 70 | 8,106, 1,054 |
| `launch-large --scale 0.16`, two labs and 18 busy loops on six cores | 85, 85 | 7, 45 | 926, 859 |
| The same with 54 busy loops | 1,674, 1,474 | 2,676, 1,674 | 2,003, 633 |
| Its failed reads, % | 2.7, 4.3 | 10.3, 4.8 | 3.5, 0 |
| `half-cores --scale 0.08`, on two cores each | 2, **114** | 2,048, **3,664** | 9, **672** |

In `half-cores` the background's p95 also rose, from 505, 1,888 and 606 ms to 970, 2,360 and 1,251. With 54 loops the links were still about 70% used, and the wider window did not raise that. `overload` was not run.
A gateway would have to know whose work fills the nodes' cores. The trial is in the commit "Try five read policies for busy cores, switched within one run of the lab".
