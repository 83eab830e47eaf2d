# Bug 8754 (open): a revocation times out during a stream of changes

- **Found by** a tester, at cd7b8523, with `STREAM='nodes weigh n{n} --weight 10{n}' verify-ops-change-streams`.
- **Symptom.** With 10 calls of `nodes weigh` a second, and a round trip of 150 ms to the nodes, `revoke` fails after 20 s with `the change is queued until enough nodes are up`.
  Epochs continue, about one a second. With 3 calls a second, it takes 3.6 s.
- **Cause.** `ApplyChange` waits until no change at all is due and the latest epoch is final. The other calls keep one of the two false.
- **Not tried.** Waiting only for the first epoch that includes the change. That epoch's finality is not tracked once another starts, and a certificate that is issued too early can be voided.
- **Expected failure.** `TestRevocationReturnsDuringAStreamOfWeightChanges`.
