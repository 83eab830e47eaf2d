# Bug 252: the edge keeps an expiring blob after its takedown

**Found by** the model tester `byzantine`, with `byzantine-edge-ignores-takedown`.

**Symptom.** The edge served blobs with `ttl=30d` 190 s after their block or deletion. It had fetched them from a gateway that had no clock sample yet, or whose clock was a day ahead (40 of 40 blobs).

**Cause.** `X-Accel-Expires` and `Expires` counted from the expiry clock, which is an upper bound of the time. A lifetime that must not end late needs a lower bound.

**Fix.** Both count from `ExpiryClock.GetEarliestTime`: the earlier of the wall clock and the nodes' time, or 1970 without a sample. The relative lifetimes still use the upper bound.

**Test.** `TestAbsoluteLifetimesCountFromTheEarliestTime`, which fails without the fix, and `TestEarliestTimeIsAheadOfNeitherClock`.

**Cost.** The edge does not cache expiring blobs from a gateway that has no sample yet, or whose clock is two minutes or more behind.

**Rejected without a trial.** The nodes' time alone. A first sample may come from `f + 1` shards, and one liar can put that ahead.
