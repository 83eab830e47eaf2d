# A node that was down reopened a handover

- **Found by:** model tester `status-page`.
- **Symptom:** A restarted controller showed an overdue handover.
- **Cause:** Every moved slot of an owner without a report was awaited.
- **Fix:** A failed owner's slot is not awaited once it was accepted and its sources have released it.
- **Test:** `TestOwnerThatIsDownDoesNotReopenAHandover`.
- **Cost and limits:** A slot whose source is down too stays awaited.
