# Bug 364: A completion sent nothing for 45 s

- **Found by:** A model, which ran a lead.
- **Symptom:** While slow reads of the parts took 42 s, boto3 with a read timeout of 30 s failed.
- **Cause:** The header waits up to 45 s for `X-Gimbal-Blob-Id`, which needs all parts.
- **Fix:** Meanwhile, a byte of the status line is sent every 10 s. The same request succeeded, with the ID.
- **Test:** `TestCompletionSendsAByteEveryTenSecondsWhileItReadsItsParts`, which covers the timer alone.
- **Cost and limits:** A proxy that waits for the whole header still sends nothing for 45 s. An earlier 200 would lack the ID.
