# Bug 7715: a conversion during a handover fills the disks

- **Found by** a tester, at d74b435e, with the script `lean-conversion-in-handover-fills-disks`.
- **Symptom.** `layout set full` during the drain of one of five nodes at 52% exits with 0. All four disks fill, uploads get 503, and the conversion never ends. After the handover, the command is refused.
- **Cause.** `findNodesWithoutRoom` counts only the bytes that a node holds, not the slots that it awaits.
- **Fix.** The check adds what a node has yet to copy for its awaited and announced slots, in the full layout. It refuses while an owner has not reported to the leader.
- **Test.** `TestConversionDuringADrainCountsTheAwaitedSlots`.
- **Cost.** During a handover the estimate counts copied slots twice, so a conversion that barely fits needs `--force` or the end of the handover.
