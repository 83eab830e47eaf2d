# A stopped read-only gateway left the status

- **Found by:** model tester `rotation`.
- **Symptom:** `health` stayed `healthy`.
- **Cause:** A retired key was taken for a revocation.
- **Fix:** The committee's revocations decide.
- **Test:** `TestReadOnlyGatewayThatIsDownStaysInTheStatus`.
- **Second fix:** A name that was revoked, enrolled again and made read-only was listed only while it ran. The checkpoint now records that it has enrolled since its revocation, from an active key or a session. `TestEnrolledAgainReadOnlyGatewayThatIsDownStaysInTheStatus` fails without that.
