# Bug 250: `GIMBAL_TOKEN_FILE` overrode `gimbal-s3 key create --token`

- **Found by:** The model tester `connector`, with `connector-s3-key-create-ignores-token`.
- **Symptom:** The key belonged to the operator's owner, and read and deleted that owner's private objects.
- **Cause:** The command had its own copy of the token selection, which the fix of bug 123 missed.
- **Fix:** Both programs use `clientcli.TokenFlags`.
- **Test:** `TestTokenFlagOverridesTheTokenFileVariable`.
- **Cost:** Both flags together, or two variables that differ, are now refused. Nothing else was tried.
