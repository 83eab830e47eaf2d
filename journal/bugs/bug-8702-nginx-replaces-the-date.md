# Bug 8702: behind nginx, one host's wrong clock erased S3's retained content

- **Found by** a tester, at 8ba071f7, with `final-clients-nginx-date-erases-retained-content`.
- **Symptom.** The clock of a host with nginx and an SQLite instance stepped 8 days ahead. The instance erased retained content and an open multipart upload.
- **Cause.** The instance's second clock is the gateways' `Date`, which nginx replaces with its own.
- **Fix.** `proxy_pass_header Date`.
- **Test.** `TestNginxRecipePassesTheDateOfTheGateway`. The script passes.
- **Cost.** None.
