# Bug 7263: a redirect led to another file

- **Found by** a tester, at d74b435e (`field2-site-redirect-breaks-links`).
- **Symptom.** A link with a doubled slash got a 307 without CORS headers, whose `Location` was escaped twice.
- **Cause.** `http.ServeMux` sent it, before the gateway's own code ran.
- **Fix.** The gateway redirects unclean paths and a site's root itself, as ordinary operations.
- **Cost.** Two substring searches per request.
- **Test.** `TestRedirectKeepsItsFileAndAllowsEveryOrigin`.
