# Bug 4005: An HTTP/2 request trailer closes the edge's connection

- **Found by:** The model tester `flow`, with `flow-edge-http2-trailer-closes-connection`.
- **Symptom:** GOAWAY with PROTOCOL_ERROR. Neither that upload nor a concurrent one gets a status, although the manual promises 400 for a digest in a trailer.
- **Cause:** nginx 1.22.1 takes the trailer for a new stream, and logs "client sent HEADERS frame with incorrect identifier".
- **Fix:** None was built. The error is in nginx's frame parser. Refusing a request with a `Trailer` header would not stop a client that has already sent the frame.
- **Expected failure:** `TestEdgeAnswersAnHTTP2UploadWithATrailer`.
- **How it ended:** `gimbal edge` has the gateway's HTTP/2 server. Test: `TestEdgeServesHTTP2AndRefusesOnlyADigestInATrailer`.
