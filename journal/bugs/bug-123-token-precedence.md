# Bug 123: A variable overrode `--token`

- **Found by:** The model tester `client`, with `client-token-flag-ignored`.
- **Symptom:** `delete --token` deleted the reference of the owner in `GIMBAL_TOKEN_FILE`.
- **Cause:** The token file took precedence, whatever its source.
- **Fix:** A flag overrides both variables, two conflicting sources of one kind are refused, and an empty flag or file no longer
  selects the local cluster's token.
- **Test:** `TestTokenFlagsOverrideBothEnvironmentVariables`.
- **Cost and limits:** Callers that set two different tokens must remove one.
