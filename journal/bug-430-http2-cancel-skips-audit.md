# Bug 430 (open)

A cancelled HTTP/2 write can take effect without a line in the gateway's log.

**Found by** the model tester `connector` at 253fbd9. The cause is from reading the code.

- Promise: O37 (gateways log every write and deletion).
- Trigger: an HTTP/2 client cancels a write within milliseconds. It takes effect without a log line: 7 of 49 and 13 of 54 effective deletions. One probe also showed 25 of 40 publications and 4 of 51 uploads. `--access-log` was off, as by default. Bug 415 concerns the controller's log.
- Control: closing an HTTP/1.1 connection after the same delays; 80 of 80 are logged.
- Cause: internal/gateway/routes.go:89-94 detaches the context only for HTTP/1, and write.go:49 logs only certified writes.
- Fix: also log writes whose outcome is unknown. Detaching the context would extend bug 101 to HTTP/2.
- Repeats: the script exited 1 in 2 of 2 runs, and its control 0 in 1 of 1, at 253fbd9. The cause is from reading the code; the fix is untried.
