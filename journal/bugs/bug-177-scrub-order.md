# Bug 177: the scrub could skip a pair for more than a week

- **Found by** a model, in the code. It was shown only with a simulated clock, since it takes days on the programs.
- **Symptom.** With a pass of 24 hours, one pair went unread for 31 hours. With a restart every 4.8 hours, one was never read in 12 days.
- **Cause.** Each pass took its first partition from the clock, divided by a figure that changes with the store's size. A partition could be first in one pass and last in the next, which is 12 days on a full node.
  A restart also began each partition anew.
- **Fix.** The partitions form a queue, and a new one joins its end. The queue and a cursor are saved once a minute under the key `p`. The rate does not fall while the store is open.
- **Test.** `TestScrubReturnsToEachPairAfterOnePass`.
- **Cost.** One index write a minute during a longer pass. A store that has shrunk is scrubbed at its earlier rate until it reopens. Earlier releases ignore the key.
- **Limit.** Downtime adds to the six days, as does a disk that is too busy for the rate.
