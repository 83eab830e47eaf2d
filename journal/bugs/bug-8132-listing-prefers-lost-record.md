# Bug 8132: a listing preferred a lost record to a later write

- **Found by** a tester of [bug 7112](bug-7112-record-ahead-of-its-era.md), by reading. Only a unit test has shown it.
- **Symptom.** One node lists a record from before a loss that is ahead of its era: a returning disk before its first sync, or a node of d74b435e.
  `gimbal list`, the search for blobs at risk and a gateway's listing of references then took that record, and omitted the later write.
- **Cause.** `cluster/inventory` merged the nodes' records by rank alone.
- **Fix.** It puts the committee's losses before the ranks, as indexes do.
- **Test.** `TestListingPrefersARecordAfterALossToAHigherEarlierOne`.
- **Cost.** None without a loss.
