# Bug 3030: rclone deletes a key that was overwritten during its upload

- **Found by:** The model tester `lease`, with `lease-s3-rclone-deletes-later-write`.
- **Symptom:** Another client overwrote a key during an upload of 6 s. rclone then found that object, reported a corrupt transfer, and deleted the key. It
  was absent for 5.7 s, until rclone's second attempt had finished.
- **Cause:** Since the second fix of bug 120, the write that arrived last remains. rclone did the same before, but only after a write between its commit and its check.
- **Test:** `TestS3UploadReplacesAWriteThatEndsBeforeItsBody`, expected to fail.
- **Not built:** Ordering an upload by its last byte would bring back bug 120 whenever the end of a cancelled body is still in a socket's buffer. Answering 503
  would fail ordinary concurrent writers. Bug 120 loses objects without any error or retry, so its fix stays.
- **Tried:** A build that issued an upload's sequence after its last byte passed the three `test_atomic_dual_write_*` (185 of 205), and reopened bug 120. Behind HAProxy 2.6
  with its defaults, uploads of 1 KB to 2 MiB were cancelled 20 ms after their last `send`, and followed by a small write. Of 12 each, they undid it 0 times at loopback speed, 6 times
  at 100 Mbit/s and 8 times at 10 Mbit/s; with the sequence at arrival, never. An instance cannot tell bytes that a client sends late from those that its kernel delivers late.

## How it ended

The argument survived a [model review](../reviews/unavoidable-bugs.md), so the remainder is in [the limits](../../docs/limits.md). Its expected failure became `TestS3UploadDoesNotReplaceAWriteThatBeginsAndEndsDuringItsBody`.
