# Bug 203: `approve --replace` keeps the old certificate

**Found by** the model testers `operator` and `write`, with `operator-replace-keeps-old-certificate`, `write-replace-keeps-retired-gateway`.

**Symptom.** A replaced admin or read-only gateway kept its access.

**Cause.** The command took a retired key for a revoked one, and returned early for admins.

**Fix.** `--replace` always revokes the name. New keys for a read-only gateway need the flag.

**Test.** `TestReplaceRevokesAnAdminAndTheOnlyReadOnlyGateway`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** `--replace` with unchanged keys now revokes the earlier certificate too.

**Limit.** Without the flag, new keys are still accepted for a gateway whose keys are all retired and whose name was once revoked. For admins, see [bug 269](bug-269-admin-keys-need-no-replace.md).
