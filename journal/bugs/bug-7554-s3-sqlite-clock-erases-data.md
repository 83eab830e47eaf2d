# Bug 7554: On SQLite, one wrong clock erased retained content and uploads

- **Found by:** A developer, as the remainder of bug 7061. A tester reproduced it with `retest-s3-sqlite-clock-erases-data`.
- **Symptom:** The instance's clock was 8 days ahead for 5 s. The content of a deleted object and a multipart upload were gone.
- **Cause:** SQLite has the instance's clock, so no second one checked a deadline.
- **Fix:** There the second clock is a gateway's, from the `Date` of its responses, with a tolerance of one minute. The tasks start only after a first reading.
  The monotonic clock alone was rejected: it cannot tell a wrong start from a wrong step.
- **Test:** `TestSQLiteLifetimesNeedTheAgreementOfAGateway`.
- **Cost and limit:** One request a minute. A gateway's wrong clock lengthens the lifetimes that start or end by its reading, and can delay the background retry of a withdrawal.
  A gateway on the instance's machine shares its clock, like a PostgreSQL server there.
