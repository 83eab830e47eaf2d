# Bug 326: HTTP/2 clients hang a shutdown, or lose the end of a response

**Found by** the model tester `read`, with `read-http2-shutdown-never-ends` and `read-http2-shutdown-truncates-response`.

**Symptom.** A gateway still ran 45 s after SIGTERM beside a busy client. A slow client lost the last 180 KB of its response.

**Cause.** With keep-alives disabled, net/http sends GOAWAY only when a connection's last stream closes. It closes the socket 1 s later, and the kernel answers the
client's next WINDOW_UPDATE with a reset, which drops the unsent bytes.

**Fix.** While draining, every HTTP/2 response sets `Connection: close`, which net/http turns into GOAWAY. Closing an HTTP/2 connection shuts down only its sending side,
and discards input until the client closes, has acknowledged everything and is silent for 1 s, or passes its write deadline. That also covers the idle timeout.

**Tests.** `TestShutdownSendsGoAwayToABusyHTTP2Client`, `TestShutdownDeliversTheEndOfASlowHTTP2Response`. Tests and scripts fail without the fix and pass with it.

**Cost.** A client that ignores the end of its connection delays the exit by 1 s.

**Rejected without a trial.** `http.Server.Shutdown`: it waits for the accept loop, which must keep running for uploads on connections that are already open.
