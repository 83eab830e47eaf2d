# Bug 304: uploads to a failed partition deadlocked the gateway's uploads

- **Found by** the model tester `write`, with `write-upload-memory-deadlock`: no upload was answered, in any partition.
- **Cause:** a write that waited for encoding memory never timed out, although its calls to hung nodes held that memory.
- **Fix:** the wait suspends the deadline only while at most `f` shards have calls in flight. During the suspension, a transfer that holds memory without progress for 10 s is ended.
  Without that second rule, one hung node and a brief failure of another still deadlocked.
- **Test:** `TestUploadsWithoutAQuorumTimeOutWhileTheyHoldAllMemory`, `TestHungNodeDoesNotKeepTheMemoryOfRetries`.
- **Limit:** each such upload holds its memory for 10 s, so a burst of them delays the uploads to healthy partitions.
