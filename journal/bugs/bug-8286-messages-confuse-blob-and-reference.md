# Bug 8286: messages said of a blob what was true only of a reference

- **Found by** a tester, at d74b435e, by hand.
- **Symptom.** `delete`, `publish` and `extend` called a live site "absent, deleted or expired", and so did a read by the wrong owner. `delete` printed `deleted` while another reference kept the blob public.
  A request to make a blob private was told to publish it. `site put` printed a private site's URL like a working one, and `list --by owner` had three unnamed numbers.
- **Cause.** Reads and writes shared one message for 404, and the others omitted their subject.
- **Fix.** Each names its subject. Statuses and codes are the same. `init` also prints the `--dir` that `enroll accept` needs.
- **Rejected.** A read after `delete` could tell whether the blob remains, but another gateway's cache may be 60 s old.
- **Test.** `TestCommandsReportWhatTheyDid`.
- **Cost.** None.
