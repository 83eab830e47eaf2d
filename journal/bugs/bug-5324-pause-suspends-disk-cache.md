# Bug 5324: a pause of the process suspended a healthy disk cache

- **Found by** a model tester, who stopped an edge for 120 of every 300 ms, as a CPU quota would.
- **Symptom.** Two timeouts sent 337 of 2,000 reads to the gateways, since each suspended the disk for a second. They also count toward `GimbalDiskCacheFailing`.
- **Cause.** The 100 ms of a read included the time in which the process did not run.
- **Fix.** They are four ticks of a ticker, which drops those of a pause. The same run then had no miss. A starved thread in a running process can still time out.
- **Test.** `TestPauseOfTheProcessIsNoTimeout`.
