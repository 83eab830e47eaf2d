# A digest in an undeclared trailer was ignored

- **Found by** a model tester, as a lead: a chunked PUT with a wrong `Content-MD5` trailer and no `Trailer` header got 201.
- **Cause:** only declared trailers were refused, before the body.
- **Fix:** the trailers are checked again after the body.
- **Test:** `TestDigestInAnUndeclaredTrailerIsRefused`.
- **Limit:** the HTTP/2 server of net/http discards undeclared trailers, so the gateway cannot see them (bug 475).
