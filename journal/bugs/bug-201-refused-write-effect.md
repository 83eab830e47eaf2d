# A refused write took effect

- **Found by** the model tester history. A private blob was public during 190 of 1,158 publishes that got 404; now during 0 of 160.
- **Cause:** a restart forgot that it had sent a record, which nodes merge even if they refuse it.
- **Fix:** every error after a new record is signed is 503. The Go client returns `ErrIndeterminate` for a refusal that follows an attempt with an unknown outcome.
- **Test:** `TestAddReferenceThatADeletionOvertakesGets503AfterItsEffect`, `TestRefusalAfterAnUnknownOutcomeIsIndeterminate`.
- **Checker:** the history model no longer allows an effect of a write that got 404 or 409 (`TestRefusedWriteHasNoEffectEvenInARace`).
- **Cost and limits:** a write that a deletion overtakes could get 503 without a fault: see bug 348.
