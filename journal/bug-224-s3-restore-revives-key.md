# Bug 224: A restore revived deleted access keys

- **Found by:** The model tester `service`, with `service-s3-restore-revives-key`.
- **Symptom:** A deleted key read and deleted a private object after a restore.
- **Cause:** Keys existed only in the catalog.
- **Fix:** `key delete` queues a record, which an instance stores in the cluster with the key's token. A backup, or `finish-restore`, marks
  each key as restored, and a restored key is accepted only once the cluster has no such record.
- **Test:** `TestS3RestoreRevivesNoDeletedKey`.
- **Cost and limits:** One small permanent blob per deleted key. A deletion is not recorded if the catalog is lost before an instance has
  reached the cluster, or if 253fbd9 made it.
