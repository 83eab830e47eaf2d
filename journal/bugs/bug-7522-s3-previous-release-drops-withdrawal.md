# Bug 7522 (fixed): An instance of d74b435e drops the withdrawal of an unmigrated object

- **Found by:** A developer, as the cost of bug 7010. A tester reproduced it with `retest-catalog-old-instance-drops-withdrawal`.
- **Symptom:** The object stayed public by ID, even after a repeated withdrawal had been acknowledged, in 2 of 2 runs.
- **Cause:** The outbox entry was stored as an add, and that release drops an add which no row names.
- **Fix:** The entry is a tombstone of the name `withdrawal/GRANT`, which gateways refuse to a service token. That release therefore keeps the entry, and this one removes the prefix.
- **Test:** `TestS3InstanceOfThePreviousReleaseDropsNoWithdrawal`.
- **Cost:** An instance of d74b435e answers writes of that key with an error until a newer instance has executed the entry.
