# Bug 7275: no alert reported an expired HTTPS certificate or a stopped S3 server

- **Found by** a tester, at d74b435e (`use-expired-https-certificate-is-healthy`).
- **Symptom.** Every verifying client failed, and nothing was reported.
- **Cause.** No rule used the certificate's metric, or `up`.
- **Fix.** `GimbalHTTPSCertificateExpiring` fires 14 days ahead, and `GimbalS3Down` after 2 minutes. `health` still describes only the cluster behind the listener.
- **Cost.** None.
- **Test.** The last test of `deploy/prometheus/alerts_test.yml`.
