# Bug 8207: the audit log records reads as backups and policy changes

- **Found by** a tester, at d74b435e.
- **Symptom.** `gimbal list` is logged as `backup`, and `block --list` as a started `policy` change.
- **Cause.** The name was the path of the endpoint, and two endpoints also serve commands that only read.
- **Fix.** Those calls are logged once, as `read-state` and `read-policy`.
- **Test.** `TestAuditLogNamesCallsThatOnlyRead`.
- **Cost.** None.
