# Bug 5620: all open calls of a handover ended at the same moment

- **Found by** a trace of `handover-distant`, in which four calls of 1 MB ended within a millisecond of each other, every 150 ms.
- **Symptom.** Over a round trip of 30 ms, a handover used a quarter of its link.
- **Cause.** A handler returns once its reply is sent. The frame that ends the call then queued behind the replies of the other calls. The receiver
  sent its next requests only after the last of them, and the link idled for two round trips.
- **Fix.** The end of a call goes before other messages of its urgency.
- **Test.** `TestCallEndsBeforeTheRepliesQueuedBehindIt`.
