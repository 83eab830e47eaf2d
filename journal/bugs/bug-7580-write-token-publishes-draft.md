# Bug 7580: a token without `read` published the new files of a private directory

- **Found by** a tester, at 2f8e9b78 (`retest-clients-write-token-publishes-draft`).
- **Symptom.** After `put drafts --visibility private --reference monday`, a plain `put drafts` refused the old files and published the new one.
- **Cause.** The check of bug 7251 took a file for new if `Stat` was forbidden and the named reference absent.
- **Fix.** Such a file may be private, so the call needs a visibility. A blocked file also no longer fails all others of such a token.
- **Cost.** A `put` of several new files with a signed token that lacks `read` needs `--visibility`.
- **Test.** `TestTokenThatCannotReadPublishesNoNewFileOfAPrivateDirectory`.
