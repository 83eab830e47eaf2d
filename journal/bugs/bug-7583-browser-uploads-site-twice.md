# Bug 7583: the browser uploaded a site's files twice

- **Found by** a tester, at 2f8e9b78, by reading the fix of bug 7255.
- **Symptom.** With a `ttl` and a token without `read`, each file that would expire before the manifest was sent again. That is every file stored over 10 s before it.
- **Cause.** The renewal added a reference, which needs `read`, and fell back to an upload.
- **Fix.** It first tries an extension, which needs only `write`.
- **Cost.** 179 bytes of the bundle.
- **Test.** "a token that may not read renews a site's file without another upload" in `web/test/site.test.ts`.
