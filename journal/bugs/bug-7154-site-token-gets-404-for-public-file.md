# Bug 7154: a site's token got 404 for a public file

- **Found by** a tester, at d74b435e, with `edge-site-token-gets-404-for-public-file`.
- **Symptom.** The owner had read a file while it was private and not held by the site. After it got a public reference, the site's token got 404 for as long as that result stayed cached.
- **Cause.** The token used the owner's cached private result, and the second check for `site/ID` then refused it without looking for a public reference.
- **Fix.** The site's audience includes the public references, and uses no such result; see [One decision for each read](../design/audience-scopes.md), which also has the cost.
- **Test.** `TestSiteTokenReadsAFileThatHasBecomePublic`.
