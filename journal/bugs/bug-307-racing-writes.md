# Racing writes starved each other

- **Found by** the model testers history and write. The slowest of 24 racing clients' requests took 48 s, now 0.9 s. A deletion of all references had no answer in 60 s, and now takes 0.1 s.
- **Cause:** old requests backed off for up to 10 s, while new ones overtook their reservations at once.
- **Fix:** a queue per reference in each gateway, a bounded wait for uncommitted reservations, and a shorter backoff.
- **Test:** `TestNoWriteStarvesAmongManyOfOneReference`, which fails at 253fbd9, and the scripts `history-racing-writes-starve` and `write-delete-all-starves`.
- **Cost and limits:** a write that overtakes a failed request's reservation waits 1 s.
