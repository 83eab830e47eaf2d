# When a source loses its pairs

**Problem.** A new owner judged each call alone: by the time until its whole reply, or by its first error. That was too early for a slow downlink (bug 7710) and a
restart (7711), where a lean decode costs up to 22 times the copy. It was too late for a hung disk (7712), where every call waited for its own timeout.

**Rule.** The source is judged, by its progress.

- It has *stalled* after 20 s of calls without 4 KiB or a reply. A refused connection is no answer, so the call is repeated.
- A source that has stalled before, or that is down and has delivered nothing, gets 5 s and no repetition. So an eviction's rebuild starts as early as before.
- Time does not count while other sources make progress and have delivered less than is in flight, because the reply may be waiting for the receiver's link.
  It is counted in ticks, so a pause of the receiver does not count either.
- A stalled source loses all unrequested pairs. While it is up, it gets one queued pair every 5 s, and regains the rest once it delivers.

| Script | Before | After |
|---|---|---|
| `lean-slow-receiver-decodes-handover` | Unfinished after 223 s, 8 to 13 bytes per byte | 105 s, 1.0 |
| `lean-source-restart-decodes-handover` | 92 s, 5.2 | 17 s, 1.0 |

**Tried and failed.** The probe first had the class of a handover. In the simulation, the repairs that it should replace left it 2% of the link, so it timed out and
the source regained nothing. It now precedes them.

**Rejected without a trial.**

| Option | Obstacle |
|---|---|
| Skip a source that the routing state calls down | A restart makes it down at once. A node without a connection to the leader may hold the only copy, and one with a hung disk may send heartbeats. |
| Leave the pairs with the source, and let idle repairs take them as from a late one | An eviction's rebuild would lose its order by risk. |
