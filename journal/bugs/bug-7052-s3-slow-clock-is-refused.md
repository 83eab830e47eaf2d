# Bug 7052: A slow clock was taken for a late write, and a late write for another clock

- **Found by:** A tester, at d74b435e, with `order-slow-clock-write-refused`, and from `docs/limits.md`.
- **Symptom:** With a clock 60 s slow, aws-cli could not write a key that another machine had just written with the same access key. With different
  access keys, or after a presigned write, a delayed and abandoned write undid the later one.
- **Cause:** One request's date cannot distinguish a slow clock from a delay, so the access key stood in for the clock.
- **Fix:** The SDK's retry measures the offset: rule 4 of [the design](../design/s3-retries.md), which also proves what remains. The dates of all clients
  that can retry are now compared.
- **Test:** `TestRetryDistinguishesASlowClockFromADelay`. A publication with an old date now gets 503 instead of 409, in `TestS3WriteThatArrivesAfterALaterOneOfItsAccessKeyIsRefused` too.
- **Cost:** A client with a slow clock needs a second attempt for a key that was written within its lag, now also with an access key of its own.
