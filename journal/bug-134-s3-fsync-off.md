# Bug 134: A PostgreSQL catalog with fsync=off was accepted

- **Found by:** The model tester `service`, with `service-s3-accepts-fsync-off`.
- **Symptom:** 20 objects were acknowledged without a sync of the log. No loss was shown.
- **Cause:** Only `synchronous_commit` was checked.
- **Fix:** Each new connection refuses a server with `fsync=off`.
- **Test:** `TestServerWithoutFsyncIsRefused`.
- **Cost and limits:** A change of the setting is noticed only by later connections.
