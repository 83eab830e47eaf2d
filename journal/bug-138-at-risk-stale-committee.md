# Bug 138 (open)

An `at-risk` that outlasts a large rotation calls readable blobs unreadable. Run it again.

**Found by** the model tester `admin` at 253fbd9. The cause is from reading the code.

- Promise: O34. The runbook GimbalBlobsLost says to upload again or delete such blobs.
- Trigger: one node is down, `at-risk --below 7` blocks on its output pipe (reduced to 4 KiB), and `rotate --fraction 0.75` completes. With 0.6, no blob was called unreadable (2 runs).
- Got: 195 of 300 blobs are called unreadable, and all of them get 200. `list` fails explicitly in that case (once).
- Repeats: 2 of 2. Control (no rotation): none.
- Cause: cmd/gimbal/at_risk.go fetches the committee once. `listHolder` (internal/inventory/risk.go:129) ignores the epoch of `page.Stamp`, so released sources count as empty and new owners are never asked.
- Suggested fix: on a newer epoch, fetch the committee and repeat the partition, or fail.
