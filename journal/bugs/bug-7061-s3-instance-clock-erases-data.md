# Bug 7061: One instance's wrong clock erased retained content and uploads, and hid a replacement

- **Found by:** A tester, after d74b435e, with `clients-s3-instance-clock-erases-data` and `clients-s3-instance-clock-hides-replacement`.
- **Symptom:** An idle instance whose clock was 8 days ahead for 5 s erased all retained content and all multipart uploads. One that was 30 s behind gave a replacement an older
  `Last-Modified`, so reads got 304 and `aws s3 sync` kept the old content.
- **Cause:** Deadlines and dates came from the instance's clock alone.
- **Fix:** A lifetime starts at the later of the instance's and PostgreSQL's time, and ends by the earlier. Dates are PostgreSQL's, and never below that of the replaced object.
- **Test:** `TestInstanceWithAWrongClockErasesNothing`, `TestReplacementIsNeverOlderThanItsPredecessor`.
- **Cost and limit:** One query per second. SQLite shares the instance's clock, which was bug 7554.
