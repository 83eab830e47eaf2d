# Bug 341: `put DIRECTORY` stopped at a refused file whose upload had been retried

- **Found by:** The model tester `consumer`, with `consumer-put-aborts-after-retry`. The fix of bug 201 caused it.
- **Symptom:** After a gateway's restart, one file that was too large ended the command with under a tenth of the others stored.
- **Cause:** `ErrIndeterminate` kept only the text of the refusal, so `put` did not take it for the error of one file, and `errors.Is` failed.
- **Fix:** It wraps every refusal but 404 and 409, which would rule out an effect. `put` continues after it, unless the token was refused.
- **Test:** `TestRefusalThatRulesOutNoEffectKeepsItsTypeAfterAnUnknownOutcome`, `TestIndeterminateUploadConcernsOneFileUnlessTheTokenIsRefused`.
- **Cost:** None.
