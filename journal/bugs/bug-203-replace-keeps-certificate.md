# Bug 203: `approve --replace` keeps the old certificate

**Found by** the model testers `operator` and `write`, with `operator-replace-keeps-old-certificate`, `write-replace-keeps-retired-gateway`.

**Symptom.** A replaced admin or read-only gateway kept its access.

**Cause.** The command took a retired key for a revoked one, and returned early for admins.

**Fix.** `--replace` always revokes the name. New keys for a read-only gateway need the flag.

**Test.** `TestReplaceRevokesAnAdminAndTheOnlyReadOnlyGateway`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** `--replace` with unchanged keys now revokes the earlier certificate too.

**Limit.** For admins, see [bug 269](bug-269-admin-keys-need-no-replace.md).

## Remainder

The model tester `residual` showed with `residual-gateway-keys-need-no-replace` that a read-only gateway whose name was once revoked got new keys without the flag, and the old ones kept their access.
The committee does not order a key's enrollment and a revocation. The leader's history does, so in that case the command now checks whether the status lists the gateway.
That costs one call. The test is `TestNewKeysOfAOnceReplacedReadOnlyGatewayLeaveNoOldCertificateValid`.
