# Bug 7722: retries keep `gimbal-s3` overloaded after a burst

- **Found by** a tester, at d74b435e, with the script `stress-s3-overload-outlasts-burst`.
- **Symptom.** On one core at 35% load, a burst of 3 s is followed by clients' retries, up to 27 with a timeout of 2 s. A minute later, 0 to 6% of the reads succeed.
- **Cause.** The only admission is 2,048 handlers. A request whose client has left is still served, and each cancelled read closes connections to the gateway.
- **Fix.** While the cores are busy, 64 reads per core run, and the others wait up to 0.7 s, by turns of their addresses ([s3-admission.md](../design/s3-admission.md)). A read whose client has left is
  dropped, or ended within 250 ms, without closing the idle connections to the gateways. Refusals are paced, and at most ten a second are logged.
- **Cost.** One `getsockopt` and one timer for each read.
- **Tests.** `TestS3DropsReadsWhoseClientsHaveLeft`, `TestS3EndsAReadWhoseClientHasLeft`, `TestS3StoresNoUploadWhoseClientHasLeft`, `TestS3AnswersAClientThatHasClosedOnlyItsSendingSide`,
  and those of package `fairbudget`. Only the script shows the collapse itself.
