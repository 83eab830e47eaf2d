# Bug 144: A write to a version that does not exist changed the object

- **Found by:** A model, which reproduced a lead.
- **Symptom:** `PUT ?versionId=abc` replaced the object, as an upload or a copy. `put-object-acl --version-id abc` published it.
- **Cause:** The query check allowed `versionId` on every PUT for the sake of `?acl`, and versitygw does not pass it to PutObjectAcl.
- **Fix:** A PUT with `versionId` and without `acl` gets `NotImplemented`. Both operations on ACLs answer `NoSuchVersion` for any version
  but `null`.
- **Test:** `TestS3RefusesParametersThatItWouldIgnore/version_ID`.
- **Cost and limits:** None known.
