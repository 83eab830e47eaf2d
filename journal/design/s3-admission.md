# Admission in `gimbal-s3`

One semaphore of 2,048 handlers and fasthttp's limit on connections were the only protection (bugs 7720 to 7723).

## The rule

A request takes a share of each budget in `admission.go`, waits for at most 0.7 s, and otherwise gets `SlowDown`. The budgets are the gateway's
`fairbudget.Budget`, which now queues its waiters by key: waking all of them at each release would take quadratic time with thousands. The connections are in the gateway's
`connectionSet`, and its `DelayRefusal` paces refusals. A key may hold seven times what stays free, not once as in a gateway, because one owner or one proxy is often the only client.

## The cores

The load is that of `stress-s3-overload-outlasts-burst`: one core, 400 reads/s of 200 KB, a burst of 3 s, and 27 attempts without backoff. Each row is one run on a shared machine.

| Option | Result |
|---|---|
| 2,048 handlers | 10% of the reads succeed 50 s after a burst of 7 times the load |
| The gateway's `Limiter` | Not built. Its window follows the fetches' latency, so it would refuse a tool's parallel reads behind a slow gateway, which has already admitted them. |
| 64 reads per core, and one more after each `runtime.Gosched` | Recovers 16 s after that burst. After one of 10 times, 260 to 320 reads/s succeed and the backlog grows. |
| 64 reads per core, and more after each prompt sleep of 1 ms; a preformatted refusal (chosen) | Recovers after 12 s. After a burst of 10 times, 450 to 670 reads/s succeed and the backlog shrinks. |

The first probe was always runnable, so probably only the runtime's monitor thread polled the network, every 10 ms. The two changes of the last row were not measured apart; the XML encoder had 7% of the profile.

A refusal takes about 80 µs, a third of it in system calls and the rest spread over fasthttp, versitygw's request IDs and the garbage collector. So a core can refuse about 8,000 clients every 0.7 s.
With 5,000 that retry at once, a refusal takes 0.85 s at the median and up to 1.3 s at p99. With 16,000, the third row did not recover, and the fourth was not tried. This is the limit of bug 509.

## Small writes

They have their own 64 per core, but their queue is usually at the cluster or the catalog (bug 8220). A permanent window would refuse a tool with many parallel uploads on a slow cluster.
So the window applies only for 30 s after uploads have timed out. Extending it while it refuses writes would keep refusing such a tool.

## A client that has left

A FIN may be a half-close, so the first one is followed by the probe of package `presence`. `TCP_INFO` shows it also behind an unread body or TLS alert.

Cancelling an upload's store was built and removed. Its outcome is then unknown, so its retention reference, which has no expiry, stayed until `prune`; a finished store has it deleted at once.
An upload checks its client before the store instead.

## Ordinary use and memory

rclone from one address, with `gimbal-s3` on one core and `GOMEMLIMIT=682MiB`, before bug 8220's fix. The versions ran alternately on a shared machine, and neither refused a request.

| Seconds, three runs | Before | After |
|---|---|---|
| Upload 1,000 files of 20 KB, 128 at once | 2.8, 3.3, 3.2 | 3.0, 3.7, 2.7 |
| Download them | 0.95, 0.77, 0.86 | 0.57, 0.86, 0.63 |
| Upload 12 files of 24 MiB, in 60 parallel parts | 4.2, 4.7, 4.2 | 4.5, 4.4, 4.6 |
| Download them | 1.03, 1.00, 0.76 | 1.02, 0.90, 0.88 |

An earlier series on a much busier machine varied up to threefold between runs of one version, also without a refusal.

With four cores, that `GOMEMLIMIT` and an `RLIMIT_DATA` of 1 GiB, the process survived each of these loads:

| Load | Peak RSS | Result |
|---|---|---|
| 200 concurrent part lists with 99,000 elements, flat or nested, or with 640,000 attributes | 296 MiB | `MalformedXML` or `SlowDown` within 1.5 s, including the upload |
| 7,000 unfinished anonymous forms | 679 MiB | 149 of 149 reads and an upload succeed |
| 9,000 clients that retry reads at once | 603 MiB | It recovers within 10 s. Beyond its 5,456 connections, 7,915 attempts were closed without a response. |
