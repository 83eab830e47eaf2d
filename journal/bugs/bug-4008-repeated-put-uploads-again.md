# Bug 4008: a repeated `put` uploaded its files again

- **Found by** the model tester `denial`, with `denial-repeated-put-uploads-again`. With disks of 20 MB/s, the second `gimbal put` of a directory sent all 768 MB again.
- **Cause:** a regression of bug 116's verification. The gateway is silent while the nodes read their pairs, and the client took 20 s of that for a stall.
- **Fix:** the verifying request has an upload ID, and the client probes the gateway as it does after the last byte of an upload.
- **Tests:** `TestDeduplicationWaitsForVerificationOnlyWhileTheGatewayRuns`, `TestProbeFindsAnAdditionWhileItRuns`. In one run of the script, the second command sent 0.1 MB.
- **Cost:** that command took 32 s, as long as the first, because the disks limit both. As for an upload, the probes end after 1 s per 128 KiB of the file.
