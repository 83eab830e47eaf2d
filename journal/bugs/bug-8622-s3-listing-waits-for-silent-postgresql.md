# Bug 8622: An S3 listing waits 5 s for a PostgreSQL server that falls silent (open)

- **Found by:** A developer, as the remainder of [bug 521](bug-521-s3-waits-for-silent-gateway.md).
- **Symptom:** The server stops answering after the lookup of the listing's bucket, or the table is locked. The listing gets 503 after 5 s. One that arrives during the silence fails in that lookup, after 0.9 s.
- **Cause:** The query of a page has the timeout of 5 s, not that of a lookup by key.
- **Why it is open:** A page has up to 3 MiB of keys, and an anonymous one reads every private row that it skips. With the shorter timeout, a page that needs over 0.9 s could never be listed.
  A probe beside the query would tell silence from slowness, but needs a connection of the same pool, so ten slow listings would refuse each other. Neither was built.
- **Test:** `TestS3RefusesAListingPromptlyWhenPostgreSQLFallsSilent`, an expected failure.
