# 7800: uploads filled a node's downlink queue after its link had slowed down

**Found** by a developer, while tracing the scenario `uploads`.

**Symptom.** With a third of the cores idle, uploads raised the reads' p99 from about 70 to 350 ms. The queues of the nodes'
downlinks held 20 ms at p90 and dropped packets, so requests and acknowledgements of reads waited behind uploads.

**Cause.** The nodes' credit rates were 44 to 173 MB/s on links of 6.25, since they had been learnt before the links were capped. One grant then
takes 50 ms. A burst yields too few samples for a cut, and the jitter meter, which assumes that rate, calls the rest of the delay jitter.
A gateway with a queue per receiver also reported the backlog of all its connections as the local delay of each write, which the node subtracts.

**Fix.** The search for the rate restarts from the uplink's rate when that halves or becomes limited. With separate queues, the local
delay is that of the connection's own bytes. [The design entry](../design/uploads-beside-reads.md) has the numbers.

**Tests.** `TestBurstsOfUploadsKeepTheQueueShortAfterALinkSlowsDown` (a p95 of 66 ms without the fix), `TestSlowUplinkDoesNotLimitAFasterDownlink`
and `TestLocalDelayOmitsTheSeparateQueuesOfOtherConnections`.

**Cost.** A downlink that is faster than its uplink needs about 100 ms for each factor of 10 after such a restart. A downlink that
slows down alone still relies on the delay.
