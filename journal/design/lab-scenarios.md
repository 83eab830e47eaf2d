# Scenarios for repair, handover, aging and uploads

The targets for the read tail, lean storage and uploads named situations that the lab could not create. The figures here are of
81d8f49, from single small runs on a machine with a load average of 15 to 70. They show that a scenario triggers, and are no baseline.

## A fixed share of the cores

Handover yields too much only while reads keep 65 to 85% of the cores busy. A fixed request rate means that on one machine and one
build only, and the work ahead is meant to make reads three times cheaper. Busy loops beside the cluster would hold the share, but the product
reacts to the delay of its own reads. So `background.core_load` searches for the rate in runs of 4 s. Three steps took 4 cores from 52 to 74%,
and the control run then had 78%. Old and new builds therefore run at different rates. A `precondition` check voids a run that missed the range.

## Delay without netem

The test kernel has no `netem`. A TCP proxy would end each connection at the proxy, and hide the round trip from the kernel, whose estimate
the pacing reads. A TUN device with segmentation offload keeps TCP end to end: one connection carried 451 of 500 Mbit/s over 30 ms.

The first version added the delay after the corpus upload, to keep that fast. The pacing keeps each connection's smallest round trip, so it could take
a delay that appears later for a queue. The delay now exists before any process starts. Handover took 0.7% of its links in that first run, but also 0.3% in one
of the final version, so the busy machine was the more likely cause. In a calmer pair of runs it took 29% with the delay, and 62% without.

## Aging

Reads renew leases at 20 a second per gateway, which covers a lab's corpus within a minute and Vanterra's in hours. Aging before the usual
control runs would be undone before the test run. So the control run is the fresh corpus, the rotations follow it, and both runs are short and have the crowd.

On `fleet`'s links, whole copies serve 0.1% of the fetches even when fresh, so there is nothing to age. With uncapped links, routed reads and almost no cache, 25 rotations
took them from 92 to 29%, and the CPU time of a read from 1.4 to 2.5 ms. That corpus had only 1,800 blobs, so renewals during the run account for some of the 29%.

## Routed reads

The generator first gave `route.Selector` the latency of each read, which suspends an owner that is three times slower than its substitute. On busy cores, with hits and
misses mixed, seven of eight gateways were suspended within two seconds. The last one took their reads, and its overflow went back to the owners, the slow one included:
up to 5% of the reads timed out. The generator now suspends a gateway only for a connection error, or above 16 open reads plus three times the others' mean.

## Moved bytes

A node's downlink counts its repair only if the lost node returns. After a declaration every node may receive, so `moved_mb` takes the classes'
share of all uplinks. For a lost zone with 1,832 MB, the nodes reported 1,833 MB restored, and moved 1.15 times that.

## Counting fsyncs

`strace` stops a thread at each call, which changes the batching that is being measured, and the store's own counter misses the index and the
counter file. Tracepoint counters do neither. They gave 176 per lone upload by HTTP and 270 by S3, against 176 and 272 in an earlier profile.

## An earlier release

The lab writes a cluster's files with its own code, which since format 3 made 81d8f49 refuse them. It now asks `--gimbal` for a sample cluster and
takes that format. A flag would have been one more thing to get wrong in a baseline.
