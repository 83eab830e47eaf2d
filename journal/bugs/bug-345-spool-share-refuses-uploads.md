# Bug 345: the spool share refused all of an owner's uploads

- **Found by** the model tester `storage`, with `storage-spool-share-refuses-uploads`. A regression of the fix of bug 223.
- **Cause:** a charge lasted as long as the spool file. A refused upload therefore caused the refusal of the owner's other one, and so did an answered
  upload that was still sending to a paused node.
- **Fix:** a refusal removes the charge in its critical section, and `Put` removes it when it returns.
- **Test:** `TestRefusedUploadLosesItsSpoolChargeAtOnce`, `TestCertifiedUploadDoesNotCountAgainstTheSpoolShare`.
- **Cost:** while a node lags, answered uploads keep their files for up to a minute outside their owner's share, as in the last release.
- **Rejected:** never refusing the owner's oldest upload. With the share of its other uploads, one owner could fill a spool of twice `--max-blob-size`.
