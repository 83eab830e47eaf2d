# Bug 5662: one repair attempt after an outage reported a loss

- **Found by** seed 551639 of the simulation, in a build that no commit has. It passes on eb408277 and 3bc782fb, so this cause is read from its trace and not replayed.
- **Trace:** D misses a deletion, and five of its repair attempts reach too few holders. It resumes from a pause in epoch 3, while the others are in epoch 4. An upload of the same blob has just stored its pairs
  on the new owners, and sends its record 3 ms before D's next attempt fails. The holders of epoch 3 lack those pairs, and with that record no longer deny the blob.
- **Effect:** a false "a blob cannot be rebuilt" in the log and in the node's report, until the next attempt. No data is affected.
- **Cause:** a loss was to need several attempts, because one can race with an upload or a release. But failures of any kind counted.
- **Fix:** it needs four consecutive attempts that find too few slivers. The first resets the backoff, so a true loss is reported about 2 s later.
- **Test:** `TestLossNeedsFourConsecutiveAttemptsThatFindTooFewSlivers`. Two scripts of the simulation did not reach the race: a missed deletion alone, and a handover during the attempt.
