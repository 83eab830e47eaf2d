# Bug 5703: While one gateway was down, gimbal-s3 kept reconnecting to the others

- **Symptom:** Eight readers used at least 86 connections to a healthy gateway in 5 s, instead of 7.
- **Cause:** Any failed request closed all idle connections, in case a firewall had dropped them. The client now probes a dead gateway four times a second.
- **Fix:** Only a failure on a reused connection does that.
- **Test:** `TestFailedDialKeepsTheConnectionsToOtherGateways`, which failed without it.
