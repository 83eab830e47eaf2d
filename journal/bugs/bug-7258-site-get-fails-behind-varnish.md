# Bug 7258: `site get` failed behind Varnish

- **Found by** a tester, at d74b435e (`field2-site-get-fails-behind-varnish`).
- **Symptom.** A `.js.gz` file did not match its blob ID.
- **Cause.** The client sent `Accept-Encoding: identity`, so the cache decompressed the file.
- **Fix.** It accepts the encoding that the manifest states.
- **Cost.** None.
- **Test.** `TestSiteDownloadUpdatesAnEarlierVersionThroughADecompressingCache`.
