# Bug 8333: the checks of erasures filled a slow link without end

- **Found by** a tester of [bug 8120](bug-8120-erasures-wait-for-each-partition.md), which caused it, at 0699451f, with `hunt-operator-erasure-checks-fill-slow-links`.
- **Symptom.** A node with a link of 10 Mbit/s returns after 2,000 deletions. It erases 381 pairs and then none, while its uplink stays full.
- **Cause.** All queued confirmations ran at once and shared the link, so all exceeded their 5 s and were queued again.
- **Fix.** The limit on concurrent confirmations is a congestion window. A timeout divides it by four, and a fast confirmation adds its weight. The script erases all 2,000 pairs in 58 s (one run).
- **Cost.** Timeouts in partitions without a quorum also shrink the window, until others succeed.
- **Test.** `TestErasuresAreConfirmedOverASlowLink`.
