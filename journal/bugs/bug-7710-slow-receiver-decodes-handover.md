# Bug 7710: a slow receiver decodes a handover instead of copying it

- **Found by** a tester, at d74b435e, with the script `lean-slow-receiver-decodes-handover`.
- **Symptom.** A node copies lean slots from many sources, at under about 18 KB/s from each. It restores 3 to 5 of about 26 MiB in 223 s, at 8 to 13 network bytes per byte. From one source it takes 106 s, at 1.0.
- **Cause.** `cancelSlowCalls` takes a source for silent if no whole call has ended in time, although its bytes arrive. Each cancelled pair is decoded over the same link, which starves the other streams.
- **Fix.** Arriving bytes count as progress, and time in which a reply may wait for the receiver's downlink does not count as a [stall](../design/stalled-sources.md). The script completes in 105 s, at 1.0.
- **Test.** `TestCallWhoseBytesArriveSlowlyIsNotCancelled`, `TestSourceThatWaitsForTheReceiversDownlinkIsNotStalled`.
- **Cost.** A source that delivers 4 KiB in 20 s is bypassed only by the deadline.
