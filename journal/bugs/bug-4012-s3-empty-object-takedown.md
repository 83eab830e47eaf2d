# Bug 4012: A blocked or deleted empty object answered 200

- **Found by:** The model tester `protocol`, with `protocol-s3-blocked-empty-object`.
- **Symptom:** GetObject of an empty object answered 200 after `gimbal block` and `gimbal delete --all`.
- **Cause:** A read of no bytes asked no gateway.
- **Fix:** It asks one, as a conditional read does.
- **Test:** `TestS3TakedownAppliesToAnEmptyObject`.
- **Cost:** One HEAD request per such read, which therefore gets 503 without a gateway.
