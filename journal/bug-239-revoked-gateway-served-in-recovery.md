# Bug 239 (open)

A controller that recovers from an empty disk can send the current tokens and blocklist to a revoked gateway.

**Found by** the model tester `admin` at 253fbd9. The cause is from reading the code.

- Promise: A13.
- Trigger: a revoked gateway keeps running, and the controller starts on an empty data directory, as in a move or a recovery.
- Got: the revoked gateway answers 200 to `GET /v1/token` for a token created after its revocation. In an exploratory run it also enforced a later block, and `status` listed it as up after 3 of 8 restarts. No write by it was shown.
- Repeats: 2 of 2, after 2 and 9 restarts. It is a race, so the script's 12 restarts can miss it. Control (12 restarts on the intact disk): passes.
- Cause: `checkCaller` (internal/control/revocation.go:16) passes while the leader has no committee. `ServeHeartbeat` then holds the poll across the recovery (heartbeat.go:50) and does not check again. By the code, the reply also has the new `LeaseKey`, which is meant to exclude revoked gateways.
- Suggested fix: repeat `checkCaller` after the merge and after the wait, and drop revoked peers' sessions when a committee is merged. `GetStatus` needs the same check.
