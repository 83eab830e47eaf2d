# Bug 7750: A delayed publication got 409 although only its key's creation preceded it

- **Found by:** A tester, after d74b435e, with `third-s3-delayed-publication-gets-409`. The fixes of bugs 7550 and 7551 caused it together.
- **Symptom:** One boto3 client created a key and published it, and the instance paused for 8 s between the calls. The publication got 409 `OperationAborted` for 3 of 3 keys. Before those fixes it got 200.
- **Cause:** Both requests had the same date, so the late one counted as preceding the upload, and such a refusal is final for a publication.
- **Fix:** A close date does not refuse a publication if the key's last write created it, since that key has had no other object and no withdrawal. A retry already had this exception.
- **Test:** `TestLatePublicationWithACloseDateFollowsOnlyTheCreationOfItsKey`.
- **Cost and limit:** None in speed. After an overwrite, such a publication still gets 409, since it equals one that was meant for the replaced object.
