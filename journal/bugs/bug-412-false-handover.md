# A node that was down reopened a handover

- **Found by:** model tester `status-page`.
- **Symptom:** A restarted controller showed an overdue handover.
- **Cause:** Every moved slot of an owner without a report was awaited.
- **Fix:** A failed owner's slot is not awaited once it was accepted and its sources have released it.
- **Test:** `TestOwnerThatIsDownDoesNotReopenAHandover`.
- **Second fix:** A slot whose source was down too stayed awaited. The checkpoint now records the finished slots, every 30 s and at the end of a handover. `TestOwnerAndSourceThatAreDownDoNotReopenAHandover` fails without that.
- **Cost:** At least one more checkpoint per handover.
