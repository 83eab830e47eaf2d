# Bug 227: A blocked object could not be withdrawn

- **Found by:** The model tester `service`, with `service-s3-blocked-object-stays-public`.
- **Symptom:** `put-object-acl private` answered 451, so `unblock` published the object again.
- **Cause:** A withdrawal adds and extends a private reference, and gateways refused both for a blocked ID.
- **Fix:** Gateways allow both for a private reference.
- **Test:** `TestS3WithdrawsABlockedObject`.
- **Cost and limits:** The gateways must be upgraded. A blocked object can now be copied to a private one, which is blocked too.
