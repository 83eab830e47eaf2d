# Bug 8422: Public uploads keep a distant S3 instance from starting

- **Found by:** A tester of [bug 7941](bug-7941-s3-snapshot-lacks-public-upload.md), whose fix caused it, with `check-s3writes-public-uploads-starve-check`.
- **Symptom:** One instance takes a stream of public uploads. A second one, with a round trip of 300 ms to its gateway, did not listen within 60 s. Beside private uploads it served after 6 s. `prune` makes the same check.
- **Cause:** The check started again whenever the marker had ended and the catalog named another. Each public upload replaces the marker, so a slower caller never saw a current one.
- **Fix:** The check ignores the tombstone of a marker that the catalog has since replaced under the same checkpoint. The instance that replaced it had found no tombstone.
- **Test:** `TestCheckEndsWhileTheCatalogReplacesEachMarker`.
- **Cost:** None.
