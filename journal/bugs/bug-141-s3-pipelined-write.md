# Bug 141: A pipelined write corrupted the preceding download

- **Found by:** The model tester `consumer`, with `consumer-s3-pipelined-write-corrupts-read`.
- **Symptom:** A GetObject that was pipelined before a write had status 200, its full length, and `HT` in place of two bytes. The fix of bug
  120 introduced this.
- **Cause:** fasthttp keeps the end of a response in its buffer while another request waits. The write sent the start of its status line
  past that buffer.
- **Fix:** Every request sets a write deadline through fasthttp, which then flushes its response. The health check and the request limit
  moved behind that code. A connection now fails if its next write does not start with the bytes that were sent early. versitygw gives no
  access to fasthttp's `ReduceMemoryUsage`, which would also flush.
- **Test:** `TestPipelinedWriteLeavesEarlierResponsesIntact`, which also shows that the gateway is unaffected: both of its servers flush
  each response. `TestWriteFailsIfAProbeHasInterruptedAResponse`.
- **Cost and limits:** One more system call per pipelined response.
