# Bug 8701: slow deletions failed the reads of all blobs behind nginx

- **Found by** a tester, at 8ba071f7, with `final-clients-nginx-slow-deletion`. It is a regression of [bug 8291](bug-8291-balancer-pins-blobs-to-a-cut-off-gateway.md).
- **Symptom.** While each fsync of the nodes took 2.4 s, 31 of 1,076 reads of cached blobs got 502. A deletion that needs over 15 s never succeeded.
- **Cause.** Deletions shared the reads' upstream and timeout, and nginx counts each timeout as a failure of the gateway.
- **Fix.** Deletions have an upstream of their own, so they still leave a paused gateway after 15 s. If that upstream fails too, the deletion is repeated as an ordinary write, with 10 minutes.
  `haproxy.cfg` lacks the mistake: its deletions have 10 minutes, and only health checks mark a gateway.
- **Rejected.** One upstream with a longer timeout would keep a deletion at a paused gateway for longer than the clients wait.
- **Test.** `TestNginxRecipeCompletesASlowDeletionAndFailsNoRead`. In the script, all 1,135 reads succeeded beside 4 timeouts. The scripts of bugs 8289 to 8291, 8400 and 8401 still pass.
- **Cost.** The file lists the gateways twice. A deletion that needs over 15 s takes up to 30 s more, which exceeds the stall timeout of the Go client.
