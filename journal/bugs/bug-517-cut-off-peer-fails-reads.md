# Bug 517: A gateway that was cut off from the nodes made another answer 503

- **Found by:** The model tester `window`, with `window-cut-off-peer-fails-reads`. It was the recorded cost of the change for bug 509.
- **Symptom:** With fetches of 0.36 s, the healthy gateway refused 30 of 149 reads.
- **Cause:** A fill waited 3 s for an owner that answered probes, since the requester cannot distinguish a backlog at the nodes from an owner that is cut off.
- **Fix:** The owner can: behind a backlog, replies keep arriving. It ends a read's fill once no node has replied to any of its fetches for 300 ms.
- **Test:** `TestCutOffPeerLeavesTimeForASlowFetchFromTheNodes`.
- **Cost and limits:** If the nodes send an owner nothing at all for 300 ms, its fills are repeated at the nodes. An owner that still receives replies, but from too few shards,
  can hold fills for 3 s until it detects that and refuses them. So can an owner of an older release.
  One run of the launch in bug 509's journal had no failed read, no refusal and a background p99 of 649 ms.
