# Bug 8601 (open): a replaced settlement reopens an intent

- **Found by** a tester, at 8ba071f7, with `final-core-settled-intent-reopens`. It caused 31 refused reads in one record of `history-promises`.
- **Symptom.** A node is paused or cut off for 2 s. Meanwhile a reference is extended, deleted, stored again and extended to an earlier expiry. Every write succeeds.
  At that expiry, the blob gets 503 instead of 404 for 60 s. Nothing is lost or served.
- **Cause.** A reference has one row for its public [settlements](../design/write-intents.md), which merge by rank. The second one replaces the first, but ends no intent with a later expiry.
  The node has kept the first intent, and spreads it. A resolution then ends it.

| Attempt | Result |
|---|---|
| A higher rank settles every lower intent at once | The model revives a blob after a 404, in 13 steps (`HigherRankSettlesAtOnce`). |
| The new settlement keeps the later expiry | Rejected by reasoning. It would end the intents of later extensions in its rank. |
| A node refuses an intent below its record's rank | Rejected by reasoning. The node may have stored the intent first, as in the test. |
| One row for each rank | Not built. It changes the keys of the index, which nodes of d74b435e share, so it needs a new format. |

- **Test.** `TestReplacedSettlementDelaysNo404OfALaterExtension` is an expected failure. `TestMissedSettlementDelaysNo404OfALaterUpload` is the same without the last extension, and passes.
