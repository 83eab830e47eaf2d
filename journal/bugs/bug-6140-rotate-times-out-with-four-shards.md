# Bug 6140: `rotate` times out with 4 shards and 4,096 partitions

- **Status:** fixed.
- **Found by** `TestClusterWith4096PartitionsRotatesAndRestarts`, which failed in 3 of 5 runs on two busy cores with "no leading controller answered".
- **Cause.** With `f = 1`, every plan tried each pair of slots for an exchange, even if it had none to make. 16,384 slots took 4 CPU seconds per plan, `rotate` plans at least twice, and its call ends after 12 s.
- **Fix.** The search ends once enough slots have moved, and pairs slots within random groups of 1,024. Such a plan takes 0.1 s. Plans of up to 256 partitions are unchanged.
- **Tests.** That one, and `TestFourShardsAnd4096PartitionsReshuffleTheRequestedFraction`.
