# Bug 7010 (fixed): A refused withdrawal of an object of 81d8f49 has no effect

- **Found by:** A tester, at d74b435e, with `upgrade-refused-withdrawal-stays-public`.
- **Symptom:** With two of four nodes down, the withdrawal of an object that the migration had not reached got 503, and the object stayed public for good.
- **Cause:** The request added the object's retention reference before its commit, and so failed without one.
- **Fix:** The withdrawal commits first. Its outbox entry adds the retention reference, and then ends the grant.
- **Test:** `TestS3FinishesARefusedWithdrawalOfAnUnmigratedObject`; the model test now withdraws without a migration. The script starts a catalog that the cluster [cannot confirm](../design/s3-current-catalog.md#a-check-without-an-answer), so a copy of it stops the nodes after the start, while 3,000 other objects delay the migration.
- **Cost:** An instance of d74b435e dropped such an entry, which is [bug 7522](bug-7522-s3-previous-release-drops-withdrawal.md).
