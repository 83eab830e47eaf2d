# Bug 178: A restored object depended on another object's reference

- **Found by:** The model tester `catalog`, with `catalog-restored-object-has-no-reference`.
- **Symptom:** An object that was deleted after the backup answered 200 after the restore, and 410 once its copy was deleted.
- **Cause:** A read by key accepts any readable reference to the blob.
- **Fix:** After a restore, each instance checks the objects in the background. A readable one without a live reference gets a new one, which is
  private unless the blob is still public.
- **Test:** `TestS3RestoredObjectDoesNotDependOnTheReferenceOfAnother`, `TestEachRestoredObjectIsListedUntilItIsChecked`.
- **Cost and limits:** The new table `restored_buckets`, and one certificate request per object, or about 130 for one whose reference has ended.
  A failed partition delays the rest of a bucket. No large catalog was run.
- **Rejected by reasoning:** Pausing the collector during the check. It would delay withdrawals without a bound, and not cover deletions through a gateway.
- **A mistake in the first version:** A repair made a concurrent `put-object-acl` fail with 409, which `TestS3RestoreKeepsTheListedReferenceOfASelfCopy` showed.
  That request now starts again once if its object had no live reference. A concurrent copy onto the same key can still get 409.
- **A gap in the fix:** The model tester `replica` restarted an instance during the check (`replica-interrupted-repair-loses-object`). The uncommitted
  reference of a repair was taken for an ACL change, and then expired. The test is
  `TestS3RepeatsAnInterruptedRepairOfARestoredObject`.
- **Two more finds of that tester:** A repair counted as a withdrawal, and deleted a public reservation that the fix of bug 266 keeps
  (`replica-repair-withdraws-acknowledged-write`). It now ends none (`TestRepairEndsNoPublicWriteOfABackup`). An owner without a working key keeps the check
  from finishing (`replica-restore-check-never-finishes`). That remains; the log now names each checked bucket.
- **A regression:** The check read only the last used number. If that was the tombstone of a failed ACL change, it deleted the reference of an
  acknowledged one (`replica-repair-reverts-acl-change`, `TestS3RestoreCheckKeepsAnAcknowledgedACLChange`). Like the gap above, this came from inferring a
  reference's state from its number. The check now reads every later reference, and leaves the object alone if one is live with neither an expiry nor a
  queued deletion. So a repair deletes only references that would have ended anyway. Undoing the check was rejected, since the old bug loses data.
- **The interval before the check:** An object answered 200, and was lost when its copy was deleted before the check reached it. A withdrawal in that
  interval lost an object whose publication was in progress during the backup. A read, copy or ACL change now repairs an unchecked object first, and gets 503
  if that fails or takes 5 s. So an object whose GetObject has answered 200 has its own reference, unless the cluster refused writes (bug 3044). One whose copy goes first answers `BlobDeleted`, as the manual says.
  The tests are `TestS3RestoredObjectOutlivesACopyThatIsDeletedBeforeItsCheck` and
  `TestS3WithdrawalBeforeTheRestoreCheckKeepsAnObjectThatWasPublishedDuringTheBackup`; both lose the object without the fix.
- **A replaced test:** The former refused every new reference, so it passed only if the object answered `BlobDeleted` although its bytes could be saved. It
  now blocks the check at earlier keys, requires the content before and after the deletion of the copy, and requires 503 of an object that cannot be repaired.
- **Its cost and limits:** Until the check passes an object, each such request takes two more queries and a certificate request. An anonymous read of an
  owner without a working key is not checked, since nothing can add a reference for that owner.
- **A later find:** The model tester `protocol` reproduced the withdrawal's loss independently (`protocol-s3-withdrawal-after-restore-loses-object`). Its script passes with this fix.
- **A proxy's 404:** The check trusted the 404 of a HEAD, which has no error code, and skipped the repair (the model tester `barrier`, with
  `barrier-s3-proxy-404-skips-repair`). A GET of one byte now confirms it, and the addition of the reference needs the gateway's code too
  (`TestS3RestoreCheckTrustsNo404OfAProxy`). That costs one more request per deleted object.
- **Open:** Listings and HeadObject repair nothing, so `rclone move` deleted the copy that kept an unchecked destination (`barrier-s3-rclone-move-loses-restored-object`).
  `TestS3RestoredObjectThatWasOnlyListedOutlivesItsCopy` is expected to fail, and the manual again says to delete nothing during the check. Repairing the unchecked objects
  of a blob before the collector deletes one of its references was not built: `objects` has no index by blob, so each batch would scan it, and withdrawals would wait for that.
- **End:** A restore is now offline, and gives every row a live retention reference before anything serves. `TestS3RestoredObjectDoesNotDependOnTheReferenceOfAnother` holds the promise ([design](../design/s3-restore.md)).
