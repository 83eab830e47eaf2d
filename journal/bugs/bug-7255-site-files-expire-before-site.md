# Bug 7255: a site's files expired before the site

- **Found by** a tester, at d74b435e (`field2-site-files-expire-before-site`).
- **Symptom.** `site extend` shortly before the printed `expires_at` found the first files gone. The gap was the duration of the upload.
- **Cause.** Each write sent the same relative TTL, and the manifest came last. `site extend` and the browser did the same. A manifest also keeps a later expiry from an earlier write, which a file that is stored again lacks.
- **Fix.** The files get the TTL plus 10 s, and in Go the manifest gets what remains of the TTL. Both clients then compare the certificates, and extend each file that would expire first. Always extending afterwards would have doubled the writes of every site.
- **Cost.** A file outlives its site by up to the command's duration and 10 s. A browser upload of over 10 s renews its earlier files.
- **Test.** `TestNoFileExpiresBeforeItsSite`, and "the browser omits hidden files" in `web/test/site.test.ts`.
