# Bug 475: A digest in an undeclared trailer is ignored

- **Found by:** The model tester `probe`, with `probe-edge-drops-digest-trailer`. The HTTP/2 case was a known limit of an earlier fix.
- **Symptom:** An upload with a wrong digest in a trailer, and no `Trailer` header, gets 201.
- **Cause over HTTP/2:** In Go 1.26 (`h2_bundle.go`), `processHeaders` allocates a stream's trailer map only if the request declares a trailer, before any handler runs.
  Without the map, `processTrailerHeaders` discards the fields and ends the body like a DATA frame. No option or hook of net/http exposes them.
- **Cause at the edge:** nginx 1.22 discards the trailers of a request, so the gateway receives a valid upload without a digest.
- **Partial fix:** If the request declares another trailer, the map exists, and net/http copies the keys that `Request.Trailer` has. The gateway now adds the digests' keys.
  `TestUndeclaredHTTP2DigestAfterADeclaredTrailerIsRefused` shows it.
- **Rejected, by reasoning:** Assigning `Request.Trailer` in the handler, as for HTTP/1, comes after the stream has copied the nil map. Refusing every HTTP/2 trailer frame,
  or every chunked upload at the edge, would break valid clients. Recognising a digest below net/http takes a second HPACK decoder for all headers of every connection.
- **Fix over HTTP/2:** `http2frame.DeclareTrailers` appends the HPACK literal `trailer: x` to the headers of each request with a body, which needs no
  decoder. The map then always exists. An added CONTINUATION frame would have turned an invalid or oversized header into an error of the whole
  connection.
- **Test:** `TestUndeclaredHTTP2DigestAsTheOnlyTrailerIsRefused`, now through `httpserver`, and `TestOnlyRequestsWithABodyGetATrailerDeclaration`.
- **Cost:** Such a request has 40 bytes less for its headers. An undeclared trailer with a name that net/http forbids there now resets its stream.
- **Open at the edge:** A mock gateway recorded what the edge sent for a chunked upload with and without the trailer. The bytes were equal but for the
  request ID, so no gateway can refuse only the first. Refusing both would break every chunked upload through the edge.
  `TestEdgeRefusesAnUndeclaredDigestTrailer` is expected to fail.
- **How it ended:** `gimbal edge` passes the trailer on. Test: `TestEdgeServesTheAPIOfAGateway`.
