# Bug 178: A restored object depended on another object's reference (partly open)

- **Found by:** The model tester `catalog`, with `catalog-restored-object-has-no-reference`.
- **Symptom:** An object that was deleted after the backup answered 200 after the restore, and 410 once its copy was deleted.
- **Cause:** A read by key accepts any readable reference to the blob.
- **Fix:** After a restore, each instance checks the objects in the background. A readable one without a live reference gets a new one, which is
  private unless the blob is still public.
- **Test:** `TestS3RestoredObjectDoesNotDependOnTheReferenceOfAnother`, `TestEachRestoredObjectIsListedUntilItIsChecked`.
- **Cost and limits:** The new table `restored_buckets`, and one certificate request per object, or about 130 for one whose reference has ended. Until
  the check reaches an object, deleting its copy still loses it. A failed partition delays the rest of a bucket. No large catalog was run.
- **Rejected by reasoning:** Checking the reference in GetObject, which would make reads need a writable gateway, and hide bytes that can be saved.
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
- **Open:** A copy that is deleted before the check reaches the object still loses it
  (`TestS3RestoredObjectOutlivesACopyThatIsDeletedBeforeItsCheck`, expected to fail). By reading, so can a withdrawal in that interval, if the object's
  publication was in progress during the backup. Pausing the collector during the check was not tried: it would delay withdrawals without a bound, and
  would not cover deletions through a gateway.
