# Credit for uploads on paths with jitter

## Problem

On 26 virtual machines, 15,300 uploads of 200 KB took 60 and 169 s with mostly idle cores, where the links need 6 s. The median round trip was 2.3 ms and its p90 10 ms,
and some machines had 30 to 50% of steal time. An [earlier run](../benchmarks/scale.md#why-an-upload-left-repair-behind) had found credit rates of 1 to 17 MB/s.

The receiver cuts its rate if the lowest delay of 10 ms is above 1 ms. With few senders, those 10 ms hold only one or two independent samples, so jitter
often passes that test. A cut divides the rate by up to 8, and growth restarts at 0.5%. Each small upload also spent a round trip on asking for credit.

## Method

The real transport in virtual time, on uncapped links. Each write has a log-normal extra delay with a median of 1 ms, and one host in three (of 32 receivers,
one in eight) stops for a third of the time, in pauses of 8 ms on average. Each closed loop sends one message to every receiver, and waits for all. Figures are MB/s per
receiver over the first 8 s, in three runs. **The machines were not measured again.**

| Receivers; senders × loops; bytes | Without credits | Before | Jitter removed | And advance credit |
|---|---|---|---|---|
| 32; 6 × 2; 18,000 | 7.3 | 2.4, 1.8, 1.4 | 4.9, 4.9, 4.9 | 7.0, 7.0, 7.0 |
| 32; 2 × 8; 18,000 | 6.9 | 1.5, 1.5, 1.5 | 4.7, 4.7, 4.6 | 5.0, 6.1, 6.1 |
| 3; 8 × 1; 18,000 | 13.4 | 5.2, 5.1, 5.8 | 6.6, 6.6, 6.6 | 12.1, 12.3, 12.6 |
| 3; 1 × 16; 18,000 | 10.0 | 0.9, 2.0, 1.2 | 5.8, 5.9, 6.0 | 6.7, 7.2, 7.1 |
| 3; 1 × 4; 290,000 | 53 | 1.4, 1.4, 1.4 | 25.7, 26.8, 25.7 | 33.4, 35.5, 37.8 |

The fourth column was measured before the last row of the next table was fixed.

## Options

A standing queue delivers at the link's rate. So a late write did not wait in one if the link was idle meanwhile, or if it arrived far faster than credits were granted.

| Option | Outcome |
|---|---|
| Tolerate 3 to 6 times the mean difference between such delays | 1 to 20 MB/s in the last row. A pause releases many writes whose delays differ little. |
| Tolerate 4 times their mean | 1 to 4 MB/s there. The tail is too heavy for a mean, and one wrong cut costs seconds. |
| Tolerate their peak | 30 MB/s, but a real queue raised the peak: reads took 75 ms on a full link of 6 MB/s. |
| The peak above the lowest recent delay, up to 20 ms | 4 of 40 runs still fell below 5 MB/s, after two long pauses in a row. |
| **And count such a write as not delayed** | Chosen: 28 to 50 MB/s in 200 runs with one receiver. |
| Also widen the credit window by the jitter | About 10% more, for a longer queue. Not kept. |
| Advance credit of a whole window | Reads on a full link without jitter: a p95 of 8.5 to 11.6 ms instead of 5.4. |
| **Advance credit for one round trip and the jitter** | Chosen. It adds no more queue than it saves time, and a clean local path gets none. |
| Take bursts of any size as evidence | Two writes of 512 bytes often arrive together by chance, and the p95 stayed at 8.6 ms. |

## Cost

The p95 of reads at a node whose downlink of 6 MB/s receives uploads:

| Uploads | Before, ms | After, ms |
|---|---|---|
| Fill it, without jitter | 5.4 to 5.6 | 5.5 to 5.6 |
| Use two thirds, at random times | 3.8 to 4.9 | 4.7 to 5.8 |
| Fill it from six senders, with jitter | 15.8, at 78% of the link (one run) | 27 to 32, at 92 to 96% |

Repair and handover keep the old rule, so jitter still slows them. They fill links for minutes, and their effect on reads was not measured with the new one.
