# Bug 504: a read that has one stripe is refused late

**Found by** the model tester `history`, with `history-late-refusal`.

**Symptom.** Reads of 9 MB got 503 after 1.3 to 2.8 s when the nodes paused midway.

**Cause.** Each stripe restarted the deadline of a response that had not begun.

**Fix.** The deadline is 0.8 s after the arrival. A refused read's fetches are kept for 10 s instead of 4 s, since clients wait up to 8 s, and up to 81% of the read memory if it has a
stripe. Such a read gets `overloaded`, so that its client retries at the same gateway. The fault check and the simulation no longer excuse any late refusal.

**Test.** `TestReadOverASlowLinkIsRefusedInTimeAndItsRetriesFinishIt`. Test and script fail without the fix and pass with it.

**Cost.** A gateway that receives under about 100 Mbit/s from the nodes refuses the first attempt to read an uncached 10 MiB. A client that does not retry then fails.
Concurrent reads share the 0.8 s, so faster links are affected too: at 600 Mbit/s, the model tester `viewer` saw 3 of 12 parallel reads of 9 MB succeed without a retry,
against 6 or 7 at 253fbd9. The fix also caused bugs 352 and 354.

**Rejected without a trial.** Sending the status before the content is complete, which would make responses of up to 10 MiB end short.
