# Bug 7722 (open): retries keep `gimbal-s3` overloaded after a burst

- **Found by** a tester, at d74b435e, with the script `stress-s3-overload-outlasts-burst`.
- **Symptom.** On one core at 35% load, a burst of 3 s is followed by clients' retries, up to 27 with a timeout of 2 s. A minute later, 0 to 6% of the reads succeed.
- **Cause.** The only admission is 2,048 handlers. A request whose client has left is still served, and each cancelled read closes connections to the gateway.
- **Possible fix.** Limit reads by queue delay, drop a request whose client has closed its connection, and pace the refusals.
- **Test.** `TestS3DropsReadsWhoseClientsHaveLeft`, an expected failure. It shows only that abandoned reads are served, not the collapse.
