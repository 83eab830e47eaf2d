# Generations after a failed deletion

## Problem

A deletion looked up generation 0 and committed the tombstone 1. If it reached one node and failed, a later upload could
miss that node, see generation 0 and certify it again. The tombstone then spread and deleted a blob whose client held a
newer certificate. The manual listed this as a limit, and the simulation's checker excused it, but it breaks promise 1.

## Options

They were compared by the schedules that break them. Only the last was built.

| Option | Schedule that breaks it |
|---|---|
| Every live commit takes the next even generation | A failed upload leaves 2 on one node, a failed deletion sees it and leaves 3, and a later upload sees 0 and certifies 2. Also, a failed upload with a short `ttl` at 2 shortens the life certified at 0. |
| The same, after writing the record that was seen back to a quorum | Three concurrent uploads, with no deletion: one certifies a long expiry at 4 just after another has read a short one at 4, and commits it at 6. Every repeated upload would also change every index. |
| A deletion first commits a live record that announces it | That record displaces an extension that was certified without seeing it. Giving it no expiry makes a failed deletion keep the blob forever. |
| An extension that meets an unfinished deletion completes it | The announcement may spread only after a certified upload, which is the original bug. |
| Order generations by the wall clock | No quorum rule may depend on a clock. |
| **Reserve the generation on a quorum before signing its first record** | Chosen. |

The first idea fails because the order of records puts the generation before the expiry. Whoever raises the generation
must know every certified expiry below it, and must stop later ones. That is the first phase of Paxos.

Wrong guess: that the reservation could be committed like a record and followed by an ordinary lookup. The two quorums differ,
so the honest node that acknowledged a concurrent extension before the reservation may be missing from the lookup. The
reservation therefore travels in the lookup.

## Cost

A deletion, and an upload after one, take one more round trip with an fsync. Each commit reads one more index key. A blob
that was ever deleted has a second index entry. Keeping the reservation under a derived ID avoided a second record per
entry in the digests, the listing and the disk format.

One case remains. If a deletion and then an extension both fail, the tombstone can delete the pairs before the extension's
record spreads. The blob then answers 503 and is reported as lost, until it is deleted or uploaded again. No client holds a
certificate that this breaks.
