# Bug 224: A restore revived deleted access keys

- **Found by:** The model tester `service`, with `service-s3-restore-revives-key`.
- **Symptom:** A deleted key read and deleted a private object after a restore.
- **Cause:** Keys existed only in the catalog.
- **Fix:** `key delete` queues a record, which an instance stores in the cluster with the key's token. A backup, or `finish-restore`, marks
  each key as restored, and a restored key is accepted only once the cluster has no such record. At first `key delete` did not wait for the
  record, and the script's immediate restore still revived the key.
- **Test:** `TestS3RestoreRevivesNoDeletedKey`.
- **Cost and limits:** One small permanent blob per deleted key. `key delete` takes about a second, or 10 s and warns if no instance runs.
  Deletions by 253fbd9 have no record.
- **A gap in the fix:** One 404 of a proxy counted as the absence of the record, and revived the key (the model tester `protocol`, with
  `protocol-s3-proxy-404-revives-key`). Likewise, a proxy's 401 or 403 dropped the queued record. Both now need the gateway's own error code, as does the search for a restored object's
  references. The test is `TestS3RestoreRevivesNoDeletedKeyAfterTheRefusalsOfAProxy`.
