# Bug 516: A dead gateway made S3 reads wait for silent ones

- **Found by:** The model tester `connector`, with `connector-s3-dead-gateway-hides-silence`.
- **Symptom:** With two gateways paused and one dead, GetObject got 503 after 5 to 10 s.
- **Cause:** A refused connection counted as an answer to the probe.
- **Fix:** A round of probes ends at a response, or once all have failed. The script's reads get 503 after 0.9 s.
- **Test:** `TestDeadGatewayDoesNotHideTheSilenceOfAnother`.
- **Cost:** None.
