# Bug 162: a source erases its unreadable pairs

- **Found by** the model tester `segment`, with `segment-source-erases-unreadable-pairs`.
- **Symptom.** Slots moved while their segments gave EACCES. The sources deleted the intact files and became `standby`.
- **Cause.** The release counted only indexed pairs, so it dropped the index, and the store then forgot the unreadable pairs,
  which had no record left. It also forgot them at their expiry by the local clock alone, against I4.
- **Fix.** A listed unreadable pair is held, offered and deleted like an indexed one, and the collector decides its expiry.
  After a restart the store cannot tell which pairs an unreadable segment has, so the source offers every retained blob of the slot.
  A slot is released only after a round without a refusal.
- **Tests.** TestUnreadablePairIsHeldUntilItsOwnerConfirmsIt, TestUnreadablePairExpiresOnlyByBothClocks.
- **Cost.** A source stays `draining` while the owner can rebuild no copy of such a pair. With a segment that was unreadable at the
  start, any blob that the owner lacks has that effect, until the source restarts with the segment readable or removed.
