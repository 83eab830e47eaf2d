# Bug 8754: a revocation timed out during a stream of changes

- **Found by** a tester, at cd7b8523, with `STREAM='nodes weigh n{n} --weight 10{n}' verify-ops-change-streams`.
- **Symptom.** With 10 calls of `nodes weigh` a second, and a round trip of 150 ms to the nodes, `revoke` failed after 20 s with `the change is queued until enough nodes are up`.
  Epochs continued, about one a second.
- **Cause.** `ApplyChange` waited until no change at all was due and the latest epoch was final. The other calls kept one of the two false.
- **Fix.** It also returns once the checkpointed snapshot has an epoch that this term signed after the call was queued, and names that epoch.
  Such an epoch includes the change, and a recovering leader finds it, so it cannot sign the revocation again. An epoch merged from a node does not count.
- **Test.** `TestRevocationReturnsDuringAStreamOfWeightChanges`. In the script, `revoke` takes 0.9 s.
- **Cost.** None. No call waits longer than before. Calls that each set another weight still restart the count of checkpoint replicas: with random weights, `revoke` took 5 s.
