# Bug 7551: A late write undid a later one whose date was close to its own

- **Found by:** A tester, after d74b435e, with `retest-s3-late-write-with-close-date`, from a row of `docs/limits.md`.
- **Symptom:** An upload was signed 2 s before the key's next write, and arrived 10 s after it. It replaced that object. A proxy's replay of an executed DELETE, without an invocation ID, deleted one.
- **Cause:** Two dates within 5 s showed no order. The proof that such a request equals a live one overlooked its arrival time: a live request is not 12 s old, unless its clock is slow.
- **Fix:** A write is also refused if it is dated no later than the key's last one, but arrives over 5 s after both that write and its own date. [Rule 4](../design/s3-retries.md) then distinguishes a slow clock as before.
- **Test:** `TestLateWriteWithACloseDateIsRefused`.
- **Cost:** A client whose clock is over 5 s slow needs a retry for up to 5 s longer after another client's write.
