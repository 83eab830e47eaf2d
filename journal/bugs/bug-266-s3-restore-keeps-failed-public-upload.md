# Bug 266: A restore kept a killed public upload beyond withdrawal

- **Found by:** The model tester `catalog`, with `catalog-restore-keeps-failed-public-upload`.
- **Symptom:** After a restore and `put-object-acl private`, the blob stayed public by ID.
- **Cause:** The fix of bug 107 removed the reservation, which was the only link from the key to that reference.
- **Fix:** A backup keeps its public reservations, never due. A withdrawal, deletion or replacement of the same key and blob makes them due.
- **Test:** `TestWithdrawalAfterARestoreEndsAnUnfinishedPublicWriteOfItsBlob`. The script's run was void, probably since its link delay of 1.5 s fails
  the earlier key check of bug 261. It passed with 0.4 s.
- **Cost and limits:** Those rows stay in the catalog, and an instance of 253fbd9 counts them as unused references.
