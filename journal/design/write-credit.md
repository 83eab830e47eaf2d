# Credit on paths with jitter

## Problem

On 26 virtual machines, 15,300 uploads of 200 KB took 60 and 169 s with mostly idle cores, where the links need 6 s. The median round trip was 2.3 ms and its p90 10 ms,
and some machines had 30 to 50% of steal time. An [earlier run](../benchmarks/scale.md#why-an-upload-left-repair-behind) had found credit rates of 1 to 17 MB/s.
In the full fleet, handover got 1.3 to 8 MB/s of credit on links of 20.

The receiver cuts its rate if the lowest delay of 10 ms is above 1 ms. With few senders, those 10 ms hold only one or two independent samples, so jitter
often passes that test. A cut divides the rate by up to 8, and growth restarts at 0.5%. Each small upload also spent a round trip on asking for credit.

## Method

The real transport in virtual time, on uncapped links. Each write has a log-normal extra delay with a median of 1 ms, and one host in three (of 32 receivers,
one in eight) stops for a third of the time, in pauses of 8 ms on average. Each closed loop sends one message to every receiver, and waits for all. Figures are MB/s per
receiver over the first 8 s, in three runs. **The machines were not measured again.**

| Receivers; senders × loops; bytes | Without credits | Before | Peak removed | And advance credit | Mean instead of peak |
|---|---|---|---|---|---|
| 32; 6 × 2; 18,000 | 7.3 | 2.4, 1.8, 1.4 | 4.9, 4.9, 4.9 | 7.0, 7.0, 7.0 | 6.8, 6.9, 6.8 |
| 32; 2 × 8; 18,000 | 6.9 | 1.5, 1.5, 1.5 | 4.7, 4.7, 4.6 | 5.0, 6.1, 6.1 | 6.0, 5.7, 6.2 |
| 3; 8 × 1; 18,000 | 13.4 | 5.2, 5.1, 5.8 | 6.6, 6.6, 6.6 | 12.1, 12.3, 12.6 | 11.2, 11.9, 12.1 |
| 3; 1 × 16; 18,000 | 10.0 | 0.9, 2.0, 1.2 | 5.8, 5.9, 6.0 | 6.7, 7.2, 7.1 | 7.7, 7.2, 7.5 |
| 3; 1 × 4; 290,000 | 53 | 1.4, 1.4, 1.4 | 25.7, 26.8, 25.7 | 33.4, 35.5, 37.8 | 42.0, 40.3, 40.1 |

The fourth column precedes the minimum size of a burst, and the last one the floor's limit at 0, which matters only for capped senders.

## Options

A standing queue delivers at the link's rate. So a late write did not wait in one if the link was idle meanwhile, or if it arrived far faster than credits were granted.

| Option | Outcome |
|---|---|
| Tolerate 3 to 6 times the mean difference between such delays | 1 to 20 MB/s in the last row. A pause releases many writes whose delays differ little. |
| Tolerate 4 times their mean | 1 to 4 MB/s there. The tail is too heavy for a mean, and one wrong cut costs seconds. |
| Tolerate their peak | 30 MB/s, but a real queue raised the peak: reads took 75 ms on a full link of 6 MB/s. |
| The peak above the lowest recent delay, up to 20 ms | 4 of 40 runs still fell below 5 MB/s, after two long pauses in a row. |
| **And count such a write as not delayed** | Kept: 28 to 50 MB/s in 200 runs with one receiver. Alone, it leaves one handover 7% of its link. |
| The peak for handover too | Senders that pause for 3 ms ten times a second raised the p95 of reads from 6 to 17 ms, at no gain. |
| **The mean over all writes, times 16, above 0.1 ms** | Chosen. Once no such write causes a cut, a mean is enough, and those pauses leave it at 0. |
| **Half of that widens the window** | Chosen. One sender gets 55% of the link instead of 35%. |
| A floor that may be negative | A slow sender overstates its own delay, so all others looked late: `TestSlowSendersLeaveCreditForFastOnes` failed, and `churn` found 1 ms or more in 72% of its samples. With the limit, in 4%. |
| Advance credit of a whole window | Reads on a full link without jitter: a p95 of 8.5 to 11.6 ms instead of 5.4. |
| **Advance credit for one round trip and the jitter** | Chosen. It adds no more queue than it saves time, and a clean local path gets none. |
| Take bursts of any size as evidence | Two writes of 512 bytes often arrive together by chance, and the p95 stayed at 8.6 ms. |

## Handover, and the cost to reads

Twelve calls of 30 KB at a time to one receiver. Cells are the share of its downlink, and the p95 of reads at that receiver in ms, over three runs.

| Path | Senders | Before | After |
|---|---|---|---|
| 6 MB/s; each sender pauses for 3 ms ten times a second | 1 | 85 to 99%; 5.7 to 6.2 | 77 to 84%; 3.7 to 5.7 |
| | 16 | 91 to 96%; 6.2 to 6.3 | 91 to 96%; 6.2 to 6.5 |
| 20 MB/s; median jitter of 1.5 ms | 1 | 7%; 16 to 18 | 68 to 71%; 29 to 32 |
| | 4 | 22 to 34%; 18 to 26 | 73 to 92%; 34 to 40 |
| | 16 | 55 to 62%; 18 to 26 | 87 to 92%; 36 to 37 |
| And the receiver stops for a third of the time | 1 | 5 to 6%; 26 to 32 | 51 to 60%; 40 to 44 |
| | 16 | 11 to 23%; 27 to 33 | 79 to 94%; 44 to 58 |

So on such a path, a node whose downlink is full answers reads 15 to 20 ms later at the p95. That is the tolerated queue, and `maxJitter` sets it. The receivers
of a replacement serve no reads meanwhile, but those of a reshuffle do. A reshuffle under jitter was not measured.
