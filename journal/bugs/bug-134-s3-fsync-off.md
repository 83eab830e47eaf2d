# Bug 134: A PostgreSQL catalog with fsync=off was accepted

- **Found by:** The model tester `service`, with `service-s3-accepts-fsync-off`.
- **Symptom:** 20 objects were acknowledged without a sync of the log. No loss was shown.
- **Cause:** Only `synchronous_commit` was checked.
- **Fix:** Each new connection refuses a server with `fsync=off`.
- **Test:** `TestServerWithoutFsyncIsRefused`.
- **A gap in the fix:** The model tester `protocol` changed the setting by a reload, which open connections did not notice (`protocol-s3-fsync-off-after-reload`).
  The first statement of each writing transaction now checks it too. The test is `TestWriteIsRefusedAfterAReloadDisablesFsync`.
