# Bug 7350: a running handover or conversion kept deleted content

- **Found by** a tester, at d74b435e, with `lean-handover-keeps-deleted-content`.
- **Symptom.** A blob was deleted after a new owner had copied it at 2 Mbit/s. Its slivers were still in that node's segment 151 s later.
- **Cause.** The collector skipped every segment that a `PairAppender` had open, since garbage there may still be in the appender's buffer. A stream closes its segment only at 1 GiB or at the end of its slot.
- **Fix.** A segment has the end of its appender's completed writes, and the collector erases the extents below it. The appender writes each block once, so nothing returns there.
  Its writes now take the segment's write mutex, since an erasure goes through the page cache and they do not.
- **Rejected.** Starting a new segment at the next pair: one large pair or a stalled source would still delay the erasure.
- **Test.** `TestGarbageIsErasedWhileItsAppenderIsOpen`.
- **Cost.** A write of the appender can wait for the erasure of up to 64 MiB in its file.
