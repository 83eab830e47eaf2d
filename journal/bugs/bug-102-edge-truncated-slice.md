# Bug 102: The edge sent a slice at the wrong offset

- **Found by:** The model tester `client`, with `client-edge-splices-slices`.
- **Symptom:** After a gateway died inside a later slice, `curl -C -` exited 0 with a wrong file in 3 of 3 trials.
- **Cause:** nginx finalizes a subrequest with a truncated body as complete, and the slice filter starts the next one.
- **Fix:** An `access_log` condition compares each slice's received length with its `Content-Length`, and a mismatch makes the
  next slice's URL invalid. For the last slice, HTTP/1 connections are closed, and HTTP/2 gets an invalid trailer. Without that
  trailer, Chromium accepted the short body as complete (2 of 2); with it, it reported a network error (2 of 2).
- **Test:** `TestEdgeAbortsTheResponseAfterATruncatedSlice`.
- **Cost and limits:** One HTTP/1 connection per anonymous blob read, not timed, and a fixed access log path. No committed test
  covers the trailer, because Go checks `Content-Length` itself.
