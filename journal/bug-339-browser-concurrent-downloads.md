# Bug 339 (open)

Beyond about 125 concurrent `getBlob` calls, the browser client fails with a `RangeError`. Use batches.

**Found by** the model tester `connector` at 253fbd9. The cause is from reading the code.

- Promises: C18, C19. Plain use, no fault.
- Trigger: a page in Chromium has over about 125 `getBlob` calls pending. The rest reject with a raw `RangeError: WebAssembly.instantiate(): Out of memory`, not a `GimbalError` (25 of 150, 75 and 76 of 200, 175 of 300).
- Control: the same calls in batches of 50.
- Cause: web/src/client.ts:70 creates a WebAssembly instance per download before its request, also for queued requests.
- Fix: share one hasher and use its `save()` and `load()`, or bound the hashers with a pool.
- Repeats: the script exited 1 in 2 of 2 runs, and its control 0 in 1 of 1, at 253fbd9. The cause is from reading the code; the fix is untried.
