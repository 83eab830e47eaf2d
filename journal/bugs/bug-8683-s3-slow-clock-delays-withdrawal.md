# Bug 8683: An S3 instance with a slow clock did not finish a queued withdrawal

- **Found by:** A tester, with `final-clients-s3-slow-clock-keeps-withdrawn-object-public`.
- **Symptom:** A withdrawal gets 503 during an outage, and the only instance's clock then steps back by 10 minutes. The object stays public by ID for that long.
- **Cause:** Outbox entries and moves were due by the earlier of two clocks. That rule protects erasures, but these two are harmless if they run early.
- **Fix:** Both use the catalog's clock alone, and a row that is due over two claim durations ahead is claimed at once.
- **Unchanged:** The timeout of a pending write still needs both clocks, since an early one fails a running upload. A backward step thus prolongs [bug 8372](bug-8372-signed-url-reads-uncommitted-s3-write.md).
- **Test:** `TestEntriesAndMovesAreClaimedAfterTheClockStepsBack`.
- **Cost:** The poll of an idle queue can read its claimed rows, which are those of the last 5 s.
