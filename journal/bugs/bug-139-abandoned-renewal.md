# Bug 139: an abandoned write with a reservation undid a deletion

- **Found by** the model tester `ledger`, with `ledger-reserved-put-undoes-delete`. A delayed PUT made a blob permanent that its client had since deleted, stored with a `ttl` and let expire.
- **Cause:** only the first record of a generation needed a named reservation. A late request could renew a generation that began after the deletion.
- **Fix:** a request that may raise the expiry must name the generation, unless that is 0 or 1. If the generation changes between its requests, it reserves a new one, to which other writes yield.
- **Test:** `TestDelayedRenewalDoesNotChangeALaterGeneration`, and `TestRenewalFinishesWhileTheGenerationKeepsChanging` for the second rule.
- **Cost:** one 428 for each renewal of a reference that has an expiry and was once deleted or published. A renewal by upload sends its body twice.
