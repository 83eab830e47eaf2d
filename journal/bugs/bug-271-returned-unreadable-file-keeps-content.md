# Bug 271: a file that returns with the wrong owner keeps deleted content

- **Found by** the model tester `extent`, with `extent-returned-unreadable-file-keeps-content`.
- **Symptom.** Segments returned under a running node, and `chown` followed after 30 s. They still had deleted content after 200 s.
- **Cause.** The salvage got `EACCES`. Only another reopen would have repeated it, and nothing required one.
- **Fix.** A returned segment that the salvage could not open causes a reopen once it can be opened. The script passes.
- **Test.** `TestReturnedSegmentIsReadOnceItCanBeOpened`.
- **Cost.** One more reopen.
- **Undone.** The reopen was removed (bug 186), so the content stays until a restart. This is now a case of bug 255, and its test is an expected failure of that bug.
