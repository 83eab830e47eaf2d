# Bug 443: A crash of the collector delayed a withdrawal by a minute

- **Found by:** The model tester `s3`, as a lead that another model reproduced.
- **Symptom:** A withdrawn object was still public by ID 45 s after a restart, with `--deletion-delay=0s`.
- **Cause:** The killed process had claimed its batch of deletions for 60 s.
- **Fix:** A claimed public reference is due again after 5 s.
- **Test:** `TestS3CrashOfTheCollectorDelaysNoWithdrawalByAMinute`.
- **Cost and limits:** Another instance may repeat the deletions of a batch that takes longer.
