# Bug 6400: a reconnected gateway served blocked blobs

- **Symptom.** A gateway and an edge were cut off from all other processes for 80 s. In the 0.3 s after the partition ended, both served two blobs that had been
  blocked 12 and 22 s earlier, and that neither had cached. A revoked token takes the same path, for writes too. The age of the block had no bound.
- **Cause.** A gateway distrusted its policy only at its start. After a partition, a read of the nodes could finish before the next exchange of documents.
- **Fix.** The gateway answers 503 to reads and tokens while the last round in which a node or a controller answered began over 25 s ago. The start of the round counts,
  since a paused process can find old replies in its sockets. 25 s is the age at which its cache needs the nodes anyway, so an outage refuses no further new read.
- **Rejected.** A limit of 7 s, as an edge has, would stop cache hits 18 s earlier in an outage, and leave 2 s of slack over the interval between rounds.
  Requiring `f + 1` witness shards would make every read depend on partition 0 while the controllers are down.
- **What remains.** A shorter fault can still delay a block by 30 s, since a controller's answer counts for the rounds of the next 5 s, and nodes that are cut off with the gateway keep its policy "current". `docs/limits.md` states both.
- **Test.** `TestReconnectedGatewayNeverUsesAnOutdatedPolicy`.
