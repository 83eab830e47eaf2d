# Refused uploads, the shared index sync and single grants

A review of 15536510, 7fcd40be, e4d9670a, f7823875, b5242351 and 5771e9cb, on the real programs and on shared cores.

| Trial | Result |
|---|---|
| 55 kills of all four nodes at once, beside concurrent, repeated and cancelled first writes of equal content | Held: all 1,872 confirmed writes stayed readable. A kill loses the index's write buffer, but not the page cache. |
| One upload of 100 MB, with and without eight stalled bodies, beside reads on busy cores | No other upload was refused. |
| 40 uploads of 8 MB whose clients time out and close, beside about 600 reads a second on busy cores | **Every upload of 1 KB then got 503,** for 20 s with four threads, and for all 45 s observed with one. |
| The same, and then the reads stop | Held: the refusals ended after about 1 s. |
| A new gateway and nodes of d74b435e, on links of 20 Mbit/s | Held: 2.3 to 2.5 s for 6 MB, against 2.4 to 2.7 with the old gateway. |

**The refusals are open.** The count of queued bytes does not leak. But a gateway finishes an HTTP/1 upload whose client has closed its connection, as d74b435e does,
and such uploads count until the pacer has let them through. Cancelling them while writes wait for cores would shorten the refusals. That was not tried.

**Small uploads wait behind one large one.** Beside a paced upload of 100 MB, those of 1 KB took up to 6 s with four threads, and up to 15 s with one and the stalled bodies.
They probably queue behind its groups, in the encoding budget or on the connections.

By the code, a completed store replies only after a sync of the index: a vote for any shard follows `SyncForAcknowledgement`, and the handler syncs for any other vote.
An error sends no vote. A power loss and a failing fsync were not tried.

The pacer's edited tests keep their bounds. Those of the idle share, the order of writes, the pause credit and the RPC sender fail if reads earn no pacing, and the last also fails if pacing never ends.
They no longer cover pacing beside 100 reads a second, which the fix of [8040](../bugs/bug-8040-few-reads-slow-uploads-on-busy-cores.md) gives up.
