# Bug 5900: at the start of an epoch every blob counts as at risk

- **Found by** holding the pacer at its minimum in `rebuild`: the nodes still moved 30 to 50 MB/s for 4 s.
- **Cause.** An epoch's first routing state lists as incomplete the slots of all owners that have not yet reported. The risk estimate counted them as absent, and repairs at risk skip the pacer.
  The busier the cores, the later the reports, so the burst prolonged itself.
- **Fix.** In an epoch's first 5 s, a slot counts as present if its healthy owner is also its voter. Slots of down or lost nodes count as before; those of a wiped disk up to 5 s later.
- **Test.** `TestUnreportedSlotsAreNotAbsentAtTheStartOfAnEpoch`.
