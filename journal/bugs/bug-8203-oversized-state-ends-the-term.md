# Bug 8203: a change that etcd cannot hold ends the term

- **Found by** a tester, at d74b435e.
- **Symptom.** With 256 shards, 4,096 partitions, 199,900 blocks and 1,000 issuers, an announced full reshuffle exceeds 16 MiB. The leader steps down, and `rotate` only times out.
- **Cause.** `commitState` checked no size, and every error of the store ends the term.
- **Fix.** `encodeState` refuses a state above the limit as an invalid request, before it reaches etcd. It first drops an earlier announcement, so that this never delays a block or an epoch.
  A scheduled rotation whose announcement does not fit starts without one.
- **Test.** `TestChangeThatExceedsTheStateSizeIsRefused`.
- **Cost.** None.
