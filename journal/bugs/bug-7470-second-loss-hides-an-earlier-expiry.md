# Bug 7470: a second loss hid an earlier expiry from an import

- **Found by** a tester, at 0ec53aa6, with `retest-history-second-loss-hides-shorter-lifetime`.
- **Symptom.** As bug 7109, with another `declare-lost` before the import. That exited with 0, and 8 of 8 permanent blobs expired.
- **Cause.** The owner required the later record to follow the latest loss, and the committee names no earlier one.
- **Fix.** It reports every later record with an earlier expiry, if the input's record may be lost.
- **Test.** `TestImportReportsAnEarlierExpiryFromBetweenTwoLosses`. The script passes.
- **Cost.** An old disk's import also reports a reference that was deleted and uploaded with an earlier expiry before the loss, or before the upgrade from d74b435e.
