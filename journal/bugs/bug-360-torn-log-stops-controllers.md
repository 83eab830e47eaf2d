# Bug 360: a torn log record made controllers exit at every start

**Found by** the model tester `election`, with `election-torn-log-stops-controllers`. A regression of the fix of bug 308.

**Symptom.** After all controllers were killed during an append, each start exited with `read the etcd log in ...: unexpected EOF`.

**Cause.** The conversion of a log to a seed reads the log itself, and omitted the repair that etcd runs at its start.

**Fix.** The conversion calls `wal.Repair` on its copy, and reads it again. The member has not acknowledged the torn record. It also raises the stored term to that of the last entry, since etcd writes the term after the entries.

**Test.** `TestMembersStartWithATornLastRecord` fails without the fix and passes with it, as does the script.

**Cost.** None. Other damage to a log still ends the process if no leader answers, as in 253fbd9.
