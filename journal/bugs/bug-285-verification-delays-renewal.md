# Bug 285: A delayed renewal made a private blob public

- **Found by:** The model tester `intent`, with `intent-renewal-publishes-private-blob`.
- **Symptom:** `POST /references` without `visibility` renewed a private reference 0.5 s before its expiry, and made it public in 5 of 5 runs.
- **Cause:** The verification that 6e793a5 added for bug 116 delayed the request beyond that expiry, so it got the default visibility.
- **Fix:** That commit is undone, which opens the rest of bug 116 again. No release has it.
- **Test:** None was added, since the code is removed. The script passes.
