# A stopped read-only gateway left the status

- **Found by:** model tester `rotation`.
- **Symptom:** `health` stayed `healthy`.
- **Cause:** A retired key was taken for a revocation.
- **Fix:** The committee's revocations decide.
- **Test:** `TestReadOnlyGatewayThatIsDownStaysInTheStatus`.
- **Cost and limits:** A name that was revoked, enrolled again and then made read-only is still listed only while it runs.
