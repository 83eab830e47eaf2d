# Bug 8500 (fixed): behind an edge, a paced upload outlived its client

- **Found by** the developer of the fix of [8240](bug-8240-disconnected-uploads-refuse-others.md), which covered only direct clients.
- **Symptom.** Uploads whose HTTP/1 clients had timed out stayed in the pacer's queue. After 40 of 8 MB, an upload of 1 KB took 13 s (`test-uploads-refusals --many`, adapted to upload through an edge).
- **Cause.** The edge detaches an HTTP/1 request's context, and told the gateway of the close only when asked for a confirmation.
- **Fix.** After the body, the edge checks its client's socket every 250 ms, and reports a close in one `ForwardInput`. The gateway then applies the rule of 8240. A gateway of d74b435e holds that input unread until the request ends.
  The same upload then took 3 s. That is one run each, and neither had a 503.
- **Test.** `TestEdgeReportsAClosedHTTP1ClientToThePacedUpload`.
- **Cost.** That of 8240 now applies behind an edge too.
