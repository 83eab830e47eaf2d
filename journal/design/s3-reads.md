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

## Second round

A later profile of 200 KB reads had 42% of the samples of the servers and the generator in `gimbal-s3`. 70% allows about half of that. Of those 42 points, the sockets are 7, versitygw's routing and signature 7, allocation and collection 7,
`net/http`'s client 6, BLAKE3 4 and the catalog 3.

A download now starts its three watchers only after 50 ms, decodes a frame in the caller's buffer, and hashes without goroutines in a pooled hasher. They were timed only together, with `--scale 0.25`, alternately, on a machine
whose load made the rates useless:

| CPU ms per read, two seeds | 200 KB | 4 MB |
|---|---|---|
| S3, before | 1.50, 1.46 | 15.3, 19.6 |
| S3, after | 1.15, 1.31 | 16.5, 20.8 |
| Public, by ID | 0.68, 0.57 | 11.6, 14.1 |
| Private, by ID | 0.69, 0.61 | 12.3, 14.9 |

By CPU time, S3 reaches 44 to 59% at 200 KB and about 69% at 4 MB, where nothing changed beyond the noise. Private reads reach 93 to 98%. Afterwards, reads got connections of their own, which a gateway serves without `net/http`; that was not timed.
The rest of the gap at 200 KB is the second process, and libraries.
