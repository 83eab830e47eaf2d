# Bug 7715 (open): a conversion during a handover fills the disks

- **Found by** a tester, at d74b435e, with the script `lean-conversion-in-handover-fills-disks`.
- **Symptom.** `layout set full` during the drain of one of five nodes at 52% exits with 0. All four disks fill, uploads get 503, and the conversion never ends. After the handover, the command is refused.
- **Cause.** `findNodesWithoutRoom` counts only the bytes that a node holds, not the slots that it awaits.
- **Possible fix.** Scale the omitted bytes by the owned, held and announced slots, and refuse while an owner has no report.
- **Test.** `TestConversionDuringADrainCountsTheAwaitedSlots`, an expected failure.
