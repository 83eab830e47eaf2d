# Bug 8204: a controller with a damaged etcd database panics

- **Found by** a tester, at d74b435e.
- **Symptom.** It dies with a Go stack trace, which does not name the remedy.
- **Cause.** etcd panics if it cannot open the file, in a goroutine of its own.
- **Fix.** `startEtcd` first reads the database, and turns an error, a panic or a memory fault into an error that says to empty the data directory.
- **Test.** `TestDamagedDatabaseGivesAnErrorWithTheRemedy`.
- **Cost.** The database is read once more at each start.
