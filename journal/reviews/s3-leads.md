# S3 leads that were not bugs

A model checked each on `gimbal-s3` and a cluster, except where the table says otherwise.

| Lead | Result |
|---|---|
| `If-None-Match` on a completion | `*` is applied (412). An ETag gets `NotImplemented`, and the object is unchanged. |
| A part listed twice | `InvalidPartOrder`, and the object is unchanged. |
| Metadata outside ASCII | UTF-8 is returned byte for byte. A client that signs UTF-8 and sends Latin-1 gets `SignatureDoesNotMatch`. |
| A presigned PUT with `Content-Encoding: aws-chunked` | The body is stored as it was sent: only `x-amz-content-sha256` declares chunks. With an unsigned `x-amz-decoded-content-length` it gets 403. |
| PUT with only `partNumber` or only `uploadId`; DELETE with an empty `uploadId` or `versionId` | Each is refused, and the object is unchanged. |
| An object that was published by a copy onto its own key after a backup stays public by ID after the restore and a withdrawal | It does. The copy is a write since the backup, whose `s3/…` reference a restore promises to keep, and a withdrawal ends reads by ID only without another public reference. Nothing tells that reference from the one of a copy to another key, so it cannot be deleted automatically. `gimbal delete --reference` withdraws it (`TestS3RestoreKeepsTheListedReferenceOfASelfCopy`). |
| Hanging reads fill the request limit | Not run. The wait of 30 s that it needs was bug 501. |
| A deleted key finishes a deletion; a restore revives keys; a killed publication; a blocked object cannot be withdrawn | These were bugs 228, 224, 226 and 227. |
| Recovered panics are not counted; a completion's status line can wait 45 s | These were bugs 449 and 364. |

The set-up of `TestS3SurvivesACrashAtEveryWrite` repeated its uploads after any error, because an expired reservation could be answered with
500. That is now a 503, and the set-up repeats only after a 503.
