# Leads in the control plane that got no bug number

Model testers listed these, and a model ran them on real processes unless the row says otherwise.

| Lead | Result |
|---|---|
| `weigh --wait` hangs on a stopped node | Refuted. With a killed node it returned within 1 s, for the weights 0, 50 and 200. A node paused just before still counts as up and gains slots; the command returned after 67 s, when the leader had undone those moves. |
| Epochs stop with over `f` shards down and a change of leader | As in docs/promises.md. With 3 and with 4 of 7 nodes killed and the controller restarted, `status` named the remedy, and `declare-lost` restored reads, writes and epochs. Failed disks and a single partition's outage were not run. |
| A checkpoint stored by a mere majority can be forgotten | With 3 of 7 nodes down, a revocation reached the other four. It survived a rollback of the controller while two of those four were down. It was forgotten only when the two others were rolled back too, so that no running process had seen it. docs/promises.md states that limit. A leader cannot tell that state from an intact cluster with `f` shards down, and refusing such commits would stop the evictions that end an outage. |
| The planner finds "no available node" after an eviction | Not run. Its harm, a dropped change, was bug 402. |
| `drain` down to one node needs no `--force` | Confirmed, and as documented: reads and writes continue, and `status` warns. |
| Planning outlasts the client's timeout | Refuted. A full reshuffle of 256 shards and 256 partitions started after 6 s on a loaded machine. |
| `--read-memory=1` is accepted | Confirmed, and harmless: the gateway raises it to 64 MiB. |
| An accusation is lost in a change of leader | Shown by `TestAccusationOutlastsAChangeOfLeader` only, since no unchanged node lies. Fixed: the agent repeats it each second until a leader takes it. |
| The index key `g` goes stale in a rollback to the first version | Not run. |
| An announced replacement leaves three zones | Not run. Bug 111 covers it with `TestAnnouncedReplacementKeepsAnUnavailableZone`. |
| Blocks at an unrecovered leader raise its revision above a newer checkpoint's | Refuted in a test, not on real processes: `commitState` increments the revision only after recovery. In `TestRestrictionsOfARolledBackLeaderKeepANewerCheckpoint`, a drain, a maintenance and a paused schedule that only absent nodes hold survive 20 blocks. |
| The leadership alternates between partly cut-off controllers | Confirmed, as the cost of bug 465 states. In two partitions that left no controller both a quorum and a gateway, the terms of the best one grew from 45 to 75 s, and the others led for 15 s. A controller that reached every process kept the leadership. The case without a backoff was [bug 3010](../bugs/bug-3010-leader-without-quorum-preferred.md). |
| A leader of 253fbd9 ignores the guard of bug 158 | Confirmed: it unregistered three blocked sources within 20 s, and all 8 blobs got 503. Within 15 s of enrolling those nodes again on their real disks, all were readable. That release decides alone while it leads. Storing a removal so that it reads a drain would miss the removals that it accepts itself, and would silently cancel the others, since it drops unknown fields. So upgrade all controllers before a removal. |
