# Cold S3 reads

## Problem

Cold S3 reads should reach 70% of the rate of public reads by ID. `gimbal-lab peers --work read-small,read-large --duration 9s --scale 0.3`, on 16 cores of a
shared machine, gave 36% for 200 KB (5,274 against 14,599 a second) and 31% for 4 MB. The target is still missed.

## 200 KB

A read takes 1.45 ms of CPU time against 0.70 by ID, and 70% allows about 1.0. `gimbal-s3` has 38% of all samples, and no part of it dominates:

| Part | Percent of all samples |
|---|---|
| Writing and reading the content on two sockets | 6.8 |
| The catalog's query | 3.5 |
| versitygw's router | about 3 |
| BLAKE3 of the object | 2.4 |
| The signature | 2.2 |

So no local change reaches the target. Serving S3 from the gateway's process would remove the hop, the frames and the second hash. It was not built.

## 4 MB

The cluster has 74% of the samples. An SDK's read is a stream (bug 501), whose read-ahead grew from one stripe. Its remainder is now one fetch, if the first stripe took at most 10 ms and the
nodes' links are not the limit. Alternating runs at `--scale 0.15` on that machine:

| Variant | Reads/s | CPU ms per read |
|---|---|---|
| Before | 532, 463 | 21.4, 21.3 |
| After | 512, 558 | 19.7, 18.4 |
| By ID | 993 | 11.0 |

The CPU time fell by a tenth, and the rate's change is within the noise. The wrong guess was that the small fetches explain most of the gap.
