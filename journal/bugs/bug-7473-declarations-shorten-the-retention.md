# Bug 7473: a series of declarations used up the time for an import

- **Found by** a tester, at 0ec53aa6, with `retest-history-declarations-shorten-retention`. The fix of bug 7100 caused it.
- **Symptom.** Seven nodes were declared lost with one command each. After 126 s of a retention of 210 s, `import --restore` called all 56 pairs `unknown`.
- **Cause.** Five eras began at once, and the following ones kept their length. With the default retention, the disks were too old after under three days.
- **Fix.** An era that starts early ends when it would have ended without that, up to one retention later.
- **Test.** `TestErasThatLossesStartEndOnTheSchedule`. The script passes.
- **Cost.** The era after a loss lasts longer, so its tombstones stay longer.
- **Remainder.** A loss still moves the floor early for the disks of an earlier failure.
