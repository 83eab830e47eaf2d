# A new or resumed leader reported a false outage

- **Found by:** model tester `history`.
- **Symptom:** `reads_unavailable` appeared while reads worked.
- **Cause:** The status waited 2 s for processes whose failover takes 7 s.
- **Fix:** A leader withholds an outage for 12 s while a process has no session, and for 2 s after its own pause.
- **Test:** `TestNewLeaderReportsAnOutageOnlyAfterTheFailoverTime`.
- **Cost and limits:** A real outage appears that much later.
- **Failed attempt:** waiting only for processes without a session still failed 6 of 15 trials. Also waiting for a gateway that counts as down passed 15 of 15.
