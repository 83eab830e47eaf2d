# Bug 327: an HTTP/2 client that pauses for over 60 s is cut off

**Found by** the model tester `read`, with `read-http2-pause-cut-off`.

**Symptom.** `curl --http2` got 17 of 64 MiB after a pause of 80 s.

**Cause.** `WriteByteTimeout` gave every write to the socket one minute, whatever the streams' deadlines. On any protocol, a write of under 256 KiB also got less than 2 minutes.

**Fix.** The socket's write deadline is the latest of its streams'. Every write is allowed the time of 256 KiB.

**Tests.** `TestHTTP2SocketMayBlockUntilTheDeadlineOfItsStream`, `TestClientHasTwoMinutesForASmallWrite`. Tests and script fail without the fix and pass with it.

**Cost.** A connection that has stopped reading keeps all its streams until the last deadline.
