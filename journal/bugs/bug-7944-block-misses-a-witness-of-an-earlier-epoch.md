# Bug 7944: a block during an outage did not reach a witness that had missed an epoch

- **Found by** a developer: `TestBlockDuringAnOutageWorksAfterTheClockWasAhead` failed in 6 of 300 runs, when its clock had started an epoch just before the nodes stopped.
- **Symptom.** A leader that could not recover applied a block, but refused to confirm it, although `f + 1` witness shards were up.
- **Cause.** A node gets the checkpoint with the restrictions only in the leader's epoch, and such a leader sent no node its committee. Only a gateway could forward that.
- **Fix.** A witness that stores the restrictions gets the committee, unless it is withheld from the gateways too.
- **Test.** `TestBlockDuringAnOutageReachesAWitnessThatMissedAnEpoch`.
