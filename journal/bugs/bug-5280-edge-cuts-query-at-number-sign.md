# Bug 5280: An edge dropped the query after a `#`

- **Found by:** Sending 75 raw requests to a gateway and to an edge, and comparing the responses.
- **Symptom:** `PUT /v1/blobs?reference=h#1&visibility=private` stored the private reference `h#1` at a gateway, but the *public* reference `h` through an edge.
  A `DELETE` would name the wrong reference too. It needs a client that does not escape the `#`; the project's clients do.
- **Cause:** The gateway parsed the forwarded request target as a URL, in which `#` starts a fragment.
- **Fix:** It uses `url.ParseRequestURI`, as `net/http` does.
- **Test:** `TestEdgeForwardsTheQueryAfterANumberSign`, which failed without it.
