# Two defaults that were unsafe

## A second reference published private content

`visibility` defaulted to `public`, so storing one's private blob under another reference published it. It now gets 409 unless the request names the visibility. Only the
caller's own private references count: anything else would reveal that another owner has the blob.

| Option | Cost | Verdict |
|---|---|---|
| A lookup for the owner's audience before every such write | One more call to each node, also for new blobs, which today need no lookup at all | Rejected: uploads are to get cheaper. |
| The audience in the write's own lookup | It brings the 1 s deadline of `POST /references`, so every slow transfer would restart once. It also misses first writes, whose votes come with the transfer. | Rejected |
| One bit in each vote: the blob has a live reference. Only then, a lookup for the audience. | Nothing for a new blob; one round trip for known content | Chosen |

Two quorums share an honest node, so a certified private reference always sets the bit in some vote. A liar can only cause the extra lookup. Nodes of 81d8f49 send no bit, so
an upload is protected only once the nodes are upgraded. The costs were counted, not timed.

## CPU quotas

Go rounds a cgroup's quota up for `GOMAXPROCS`, to at least 2, and `/proc/stat` shows the host's cores. So a gateway with half a core never saw more than 25% utilization, and a throttled node saw idle cores.
A gateway now divides by the quota. A node takes the lower of the cores' and the quota's idle time, the latter from the usage of the whole cgroup, which several processes may share.

`automaxprocs` keeps its cgroup reader internal and has no usage, so `base/cpuquota` reads the files, with `procfs` for the mounts. It is tested on copies of both cgroup
versions' files, not in a throttled container. With version 1, a node needs `cpu` and `cpuacct` in one hierarchy, as is usual.
