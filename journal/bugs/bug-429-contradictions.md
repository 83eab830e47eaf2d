# Bug 429: The documents contradicted each other or the code

- **Found by:** A model that listed the promises of every document.
- **Cause:** Summaries stated a promise without the condition that another page had.
- **Test:** The case "content 0.5 s after expiry" of `TestCheckReportsExactlyTheViolatedRule`. The other changes are to text and one unit file.

| Contradiction | Outcome |
|---|---|
| `openapi.yaml` allowed a 404 for DELETE only if the reference never existed | It now also names a record that is gone 7 days after its expiry. Without the record the two cases are the same state, and keeping it would let the index grow with every expired blob. |
| The fault check allowed a refusal after 2 s, and content 1 s after an expiry | The promises stand. The check allows 100 ms beyond each, for its own measurement. The fix of bug 504 tightened the first. |
| A 404 for a saved blob needs over `f` lying shards, but wrong clocks can cause one | A node that calls a live blob expired makes a false statement, and the definition now says so. No more can be promised: if every clock is ahead, no process can tell that from a real expiry. |
| A gateway finishes its transfers "however slow", but was killed after an hour or 60 s | The promise stands: the unit has `TimeoutStopSec=infinity`, and the container example `--stop-timeout -1`. Neither was run. |
| Writes continue without controllers, or only conditionally | The condition is now on every page. A new owner may acknowledge only after a controller has accepted it; otherwise two quorums of one partition need not intersect. |
| `web/README.md` referred to `clients.md` for the tests | It names the command itself. |
| With fewer than `f + 1` shards up, reads get 503, but caches and whole copies answer | The table now says for how long, 25 s. An immediate 503 would need `f + 1` answers for every read, cache hits included. The bytes are verified, and the limit after a deletion holds. |
